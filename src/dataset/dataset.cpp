#include "dataset/dataset.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <utility>

#include "base/wire.hpp"
#include "dataset/audit/coast.hpp"
#include "dataset/audit/gaps.hpp"
#include "dataset/audit/values.hpp"
#include "dataset/buffered.hpp"
#include "dataset/cf/packing.hpp"
#include "dataset/excerpt.hpp"
#include "dataset/formats.hpp"
#include "dataset/grib/likeness.hpp"
#include "dataset/pieces/codecs.hpp"
#include "dataset/recent.hpp"
#include "field/rings/ring_parts.hpp"

namespace tidewright::dataset {

class OpenContainers : public Recent<std::uint32_t, Container> {
 public:
  using Recent::Recent;

  HeadBytes head_bytes = 0;
};

struct DecodedSlab {
  std::shared_ptr<field::Slab> slab;
  Content content = Content::values;
  std::string refusal;  // of its values, if it is not empty
};

namespace {

using field::SlabKey;

constexpr std::size_t containers_bytes_max = 32 * MiB, short_head_bytes = 4 * KiB;

Identity hash_of(const auto&... parts) {
  Bytes bytes;
  wire::Writer{bytes}(parts...);
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

// One box, or one for each level if the layout picks them out. None if the array is not as the job found it.
std::vector<Selection> selections_of(const field::Slabs& slabs, SlabKey key, const Array& array) {
  const auto& dimension = slabs.layout().dimension;
  const field::Box box = slabs.box_in_file(key.slab);
  const std::size_t rank = array.dimensions.size();
  if (std::ranges::max(dimension) >= std::ssize(array.dimensions)) return {};
  Selection selection{Shape(rank, 0), Shape(rank, 1)};
  for (int a = 0; a < 3; ++a) {
    if (dimension[a] < 0) continue;
    selection.start[dimension[a]] = box.first[a];
    selection.count[dimension[a]] = box.size[a];
  }
  if (dimension[3] >= 0) selection.start[dimension[3]] = slabs.record();
  if (dimension[4] >= 0) selection.start[dimension[4]] = slabs.stretch().member_in_file;
  const std::vector<std::int32_t>& levels = slabs.layout().levels;
  std::vector<Selection> boxes(levels.empty() ? 1 : box.size[2], selection);
  for (std::size_t k = 0; k < boxes.size(); ++k) {
    if (!levels.empty()) {
      if (dimension[2] < 0 || box.first[2] + k >= levels.size()) return {};
      boxes[k].start[dimension[2]] = static_cast<std::uint32_t>(levels[box.first[2] + k]);
      boxes[k].count[dimension[2]] = 1;
    }
    for (std::size_t d = 0; d < rank; ++d)
      if (boxes[k].start[d] + boxes[k].count[d] > array.dimensions[d].length) return {};
  }
  return boxes;
}

std::shared_ptr<field::Slab> make_slab(const field::Description& field, const field::Slabs& slabs,
                                       SlabKey key, std::span<const Selection> boxes, Pages& pages) {
  auto slab = std::make_shared<field::Slab>(slabs.box(key.slab));
  const Shape& count = boxes.front().count;
  std::size_t values = 1;
  for (std::size_t d = count.size(); d-- > 0; values *= count[d])
    for (int a = 0; a < 3; ++a) {
      if (slabs.layout().dimension[a] != static_cast<int>(d)) continue;
      const auto stride = static_cast<std::ptrdiff_t>(a == 2 && boxes.size() > 1 ? values_in(count) : values);
      slab->strides[a] = field.axes[a].reversed ? -stride : stride;
      if (field.axes[a].reversed) slab->origin += stride * (slab->box.size[a] - 1);
    }
  values *= boxes.size();
  slab->values = pages.allocate(values);
  slab->bytes = values * sizeof(float);
  return slab;
}

cf::Rows rows_of(Shape shape) {
  std::erase(shape, 1);
  shape.insert(shape.begin(), 2, 1);
  return {shape.back(), shape[shape.size() - 2]};
}

bool is_masked(const field::Description& field, std::uint32_t variable) {
  return variable < 2 && field.mesh && field.mesh->source.mask;
}

// Of one variable of one file. Each is read to where it belongs, and unpacked there, except that values
// of 8 bytes need more room than their floats.
Result<std::vector<DecodedSlab>> read_slabs(const field::Description& field, Coast& coast, Means means,
                                            const Container& container, std::span<const SlabKey> keys) {
  const field::Slabs any(field, keys.front());
  const auto changed = [&] {
    return failure(any.file().path + " has changed since the job was submitted; submit it again");
  };
  const Array* array = container.find(field.variables[keys.front().variable].name);
  if (array == nullptr && field.files.format == field::Format::grib)
    return unavailable(fmt::format(
        R"({} cannot be read: this machine's GRIB tables call nothing in it "{}"; start the nodes with the )"
        "ECCODES_DEFINITION_PATH that `submit` had{}",
        any.file().path, field.variables[keys.front().variable].name,
        field.files.files[any.stretch().file].pins.empty()
            ? ""
            : ". Or the file lacks it, unlike those of its size or index; [field] scan_all = true tells"));
  if (array == nullptr) return changed();
  if (!array->refusal.empty())
    return failure(fmt::format("{}: variable \"{}\": {}", any.file().path, array->name, array->refusal));
  const Result<cf::Packing> packing = cf::Packing::of(*array, any.layout().to_common_units);
  if (!packing) return changed();

  const std::size_t value_bytes = size_of(array->type);
  std::vector<DecodedSlab> slabs;
  std::vector<Selection> selections;
  std::vector<Scratch> wide;
  std::vector<const std::byte*> raws;
  std::vector<cf::Rows> rows;
  for (const SlabKey key : keys) {
    const field::Slabs geometry(field, key);
    std::vector<Selection> boxes = selections_of(geometry, key, *array);
    if (boxes.empty()) return changed();
    const field::Slab& slab =
        *slabs.emplace_back(DecodedSlab{make_slab(field, geometry, key, boxes, means.pages)}).slab;
    const std::size_t box_bytes = values_in(boxes.front().count) * value_bytes,
                      raw_bytes = boxes.size() * box_bytes;
    // Narrow values lie at the end, so unpacking never overtakes them.
    std::byte* to = raw_bytes > slab.bytes
                        ? wide.emplace_back(means.pages, raw_bytes).bytes().data()
                        : reinterpret_cast<std::byte*>(slab.values.get()) + (slab.bytes - raw_bytes);
    raws.push_back(to);
    rows.push_back(rows_of(boxes.front().count));
    for (Selection& box : boxes) {
      box.to = std::exchange(to, to + box_bytes);
      selections.push_back(std::move(box));
    }
  }
  TW_TRY(container.read(means, *array, selections));
  std::span<const Selection> rest(selections);
  for (std::size_t s = 0; s < slabs.size(); ++s) {
    field::Slab& slab = *slabs[s].slab;
    const std::span values(slab.values.get(), slab.bytes / sizeof(float));
    const std::span boxes = rest.first(values.size() / values_in(rest.front().count));
    rest = rest.subspan(boxes.size());
    const std::uint32_t variable = keys[s].variable;
    Result<> is_sound = cf::unpack_and_vet(*packing, raws[s], values, rows[s], is_masked(field, variable));
    if (is_sound && variable < field.wind_components) {
      is_sound = cf::judge_wind(*array, values, rows[s], field, variable);
      if (!is_sound && is_masked(field, variable)) {
        const Result<std::vector<float>> open = coast.on_open_faces(means.objects, keys[s], slab);
        TW_TRY(open);
        is_sound = cf::judge_wind(*array, *open, rows[s], field, variable);
      }
    }
    if (!is_sound) {
      slabs[s].refusal = is_sound.error().message;
      continue;
    }
    const Result<Content> content =
        content_of(field, keys[s], slab, means, {container, *array, *packing, boxes});
    TW_TRY(content);
    slabs[s].content = *content;
    if (field.rings) line_up(*field.rings, slab);
  }
  return slabs;
}

}  // namespace

Identity identity_of(const field::Description& field) {
  return hash_of(field.files, field.variables, field.axes, field.times, field.rings, field.wind_components,
                 field.radius, field.fastest, field.calm, field.mesh ? field.mesh->hash : 0);
}

Identity identity_of(const field::Description& field, SlabKey slab, std::uint64_t session) {
  const field::Slabs slabs(field, slab);
  const field::Layout& layout = slabs.layout();
  const field::Box in_file = slabs.box_in_file(slab.slab), box = slabs.box(slab.slab);
  const std::array place{slabs.record(), slabs.stretch().member_in_file};
  // A node takes this for every part that it is asked for, so nothing is serialised.
  const platform::Object& file = slabs.file();
  const std::string& name = field.variables[slab.variable].name;
  const ByteView levels = std::as_bytes(std::span(layout.levels));
  // A slab that passed under one job's rules must not be served under another's.
  const std::array rules{field.radius, field.fastest.value_or(0), field.calm ? 1.0 : 0.0,
                         field.variables[slab.variable].to_grid_units,
                         field.variables[slab.variable].fill == field::Fill::still ? 1.0 : 0.0};
  const XXH64_hash_t judged =
      slab.variable < field.wind_components
          ? XXH3_64bits_withSeed(&rules, sizeof rules, field.mesh ? field.mesh->hash : 0)
          : 0;
  const XXH64_hash_t seed = XXH3_64bits_withSeed(
      name.data(), name.size(),
      levels.empty() ? judged : XXH3_64bits_withSeed(levels.data(), levels.size(), judged));
  const XXH128_hash_t names = XXH3_128bits_withSeed(file.path.data(), file.path.size(), seed);
  const std::array reordered{field.axes[0].reversed, field.axes[1].reversed, field.axes[2].reversed,
                             field.rings && field.rings->is_nested};
  // Behind a redirect, nothing else may tell two files apart. Nor may what one job has read unchecked serve
  // another that has checksums, or that presumes something else of the file.
  const std::uint64_t roll = field.files.format == field::Format::grib
                                 ? grib::Roll::sum_in(field.files.files[slabs.stretch().file], slab.variable)
                                 : 0;
  const std::uint64_t sample =
      file.checksums.digest() ^ (platform::is_url(file.path) ? file.sample.value_or(0) : 0) ^ roll << 32;
  std::array<std::byte, 144> bytes{};
  auto end = bytes.begin();
  for (const ByteView part :
       {bytes_of(names), bytes_of(file.bytes), bytes_of(file.stamp), bytes_of(place), bytes_of(in_file.first),
        bytes_of(box), bytes_of(layout.dimension), bytes_of(layout.to_common_units), bytes_of(reordered),
        bytes_of(file.edition), bytes_of(sample), bytes_of(session)})
    end = std::ranges::copy(part, end).out;
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

Dataset::Dataset(std::shared_ptr<const field::Description> field, std::size_t scratch_bytes_max)
    : field_(std::move(field)),
      scratch_bytes_max_(scratch_bytes_max),
      open_(std::make_unique<OpenContainers>(containers_bytes_max)),
      gaps_(std::make_unique<Gaps>(*field_)),
      coast_(std::make_unique<Coast>(*field_)) {}

Dataset::~Dataset() = default;

std::size_t Dataset::scratch_bytes(SlabKey slab) const {
  return std::min(field::Slabs(*field_, slab).layout().scratch_bytes, scratch_bytes_max_);
}

Result<std::vector<field::SharedSlab>> Dataset::read(platform::Objects& objects,
                                                     std::span<const SlabKey> slabs, Pages& pages) const {
  const Result<JudgedSlabs> judged = read_each(objects, slabs, pages);
  TW_TRY(judged);
  std::vector<field::SharedSlab> all;
  for (const Result<field::SharedSlab>& slab : *judged) {
    TW_TRY(slab);
    all.push_back(*slab);
  }
  return all;
}

Result<JudgedSlabs> Dataset::read_each(platform::Objects& objects, std::span<const SlabKey> slabs,
                                       Pages& pages) const {
  const auto contents_of = [](const std::vector<DecodedSlab>& decoded) {
    std::vector<Content> contents(decoded.size());
    std::ranges::transform(decoded, contents.begin(), &DecodedSlab::content);
    return contents;
  };
  const Result<std::vector<DecodedSlab>> decoded = decode(objects, slabs, pages);
  TW_TRY(decoded);
  const auto gaps = gaps_->judge(slabs, contents_of(*decoded), [&](std::span<const SlabKey> others) {
    return decode(objects, others, pages).map(contents_of);
  });
  TW_TRY(gaps);
  JudgedSlabs all;
  for (std::size_t s = 0; s < slabs.size(); ++s) {
    const auto& [slab, content, refusal] = (*decoded)[s];
    const std::string& gap = (*gaps)[s];
    if (!gap.empty() && field_->calm) std::fill_n(slab->values.get(), slab->bytes / sizeof(float), 0.0f);
    if (const std::string& why = gap.empty() || field_->calm ? refusal : gap; why.empty())
      all.emplace_back(slab);
    else
      all.emplace_back(
          failure(fmt::format("{}: variable \"{}\": {}", field::Slabs(*field_, slabs[s]).file().path,
                              field_->variables[slabs[s].variable].name, why)));
  }
  return all;
}

Result<std::vector<DecodedSlab>> Dataset::decode(platform::Objects& objects, std::span<const SlabKey> slabs,
                                                 Pages& pages) const {
  const field::Files& files = field_->files;
  std::map<std::array<std::uint32_t, 2>, std::vector<std::size_t>> by_file_and_variable;
  for (std::size_t s = 0; s < slabs.size(); ++s) {
    const field::Stretch& stretch = files.stretch(slabs[s].member, slabs[s].variable, slabs[s].snapshot);
    if (is_left_out(stretch)) return beyond_the_run(*field_, slabs[s].snapshot);
    by_file_and_variable[{stretch.file, slabs[s].variable}].push_back(s);
  }

  std::vector<DecodedSlab> all(slabs.size());
  for (const auto& [where, places] : by_file_and_variable) {
    const std::uint32_t file = where[0];
    const auto open = [&] {
      Purpose purpose;
      for (const field::Variable& variable : field_->variables) purpose.variables.push_back(variable.name);
      Buffered buffered(objects, open_->head_bytes);
      // Every node opens every file, and may need little else of it. The size is one of two, so that a later
      // job finds the head in the disk cache.
      buffered.expect_head(open_->head_bytes <= short_head_bytes ? short_head_bytes : 0);
      return open_container(buffered, files.format, files.files[file], purpose);
    };
    const OpenContainer container = open_->get(file, open, std::mem_fn(&Container::memory_bytes));
    TW_TRY(container);
    std::vector<SlabKey> keys;
    for (const std::size_t s : places) keys.push_back(slabs[s]);
    const auto read = read_slabs(*field_, *coast_, {objects, pages, scratch_bytes_max_}, **container, keys);
    TW_TRY(read);
    for (std::size_t k = 0; k < keys.size(); ++k) all[places[k]] = (*read)[k];
  }
  return all;
}

}  // namespace tidewright::dataset
