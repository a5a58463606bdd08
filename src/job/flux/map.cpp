#include "job/flux/map.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>

#include "dataset/cf/packing.hpp"
#include "dataset/cf/prose.hpp"
#include "dataset/formats.hpp"
#include "dataset/parallel.hpp"
#include "dataset/paths.hpp"
#include "dataset/watched.hpp"
#include "job/flux/marks.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::job::flux {
namespace {

using namespace dataset;

constexpr std::size_t threads_max = 16, files_at_once = 64;
constexpr std::uint64_t block_bytes_wanted = 4 * MiB, block_bytes_max = 192 * MiB, held_bytes_max = 384 * MiB;
constexpr std::uint64_t records_max = 1 << 22, rows_max = 1 << 26;  // the latter in all records together

template <class T>
T or_refuse(Result<T> result, const Section& keys) {
  if (result) return std::move(*result);
  if (result.error().kind == Error::Kind::unavailable)
    throw Mistake{result.error().message, result.error().kind};
  std::string message = result.error().message;
  if (const std::size_t at = message.find(" in [field] files"); at != message.npos) message.erase(at, 17);
  keys.refuse("files", message);
}

std::vector<std::string> match(platform::Objects& objects, const Section& keys, const Request& request) {
  std::vector<std::string> paths;
  for (const std::string& pattern : keys.texts("files", R"(["edgar_*.nc"])")) {
    const platform::Globbed found = or_refuse(expand(objects, request, pattern), keys);
    if (found.paths.empty())
      keys.refuse("files", fmt::format(R"(no file matches "{}"; correct it)", shown(request, pattern)));
    if (found.paths.size() > 1 && keys.has("start"))
      keys.refuse(
          "files",
          fmt::format(R"("{}" matches several files; with start, list them one by one, in order of time)",
                      shown(request, pattern)));
    paths.insert(paths.end(), found.paths.begin(), found.paths.end());
  }
  if (paths.empty()) keys.refuse("files", R"(is empty; give a file or a pattern, such as ["edgar_*.nc"])");
  return paths;
}

Result<const Array*> find_variable(const Container& container, const std::string& path,
                                   const std::string& name) {
  const Array* array = container.find(name);
  if (!array) {
    std::vector<std::string> maps;
    for (const Array& each : container.arrays())
      if (each.dimensions.size() >= 2 && !cf::has_any_of(each.name, {"bnds", "bounds"}))
        maps.push_back(each.name);
    return bad_input(fmt::format(R"({} has no variable "{}"; {}{})", path, name,
                                 maps.empty() ? "it has no maps outside its groups" : "name one of ",
                                 fmt::join(maps, ", ")));
  }
  if (!array->refusal.empty()) return cf::refusal(path, name, array->refusal);
  if (const Result<cf::Packing> packing = cf::Packing::of(*array); !packing)
    return cf::refusal(path, name, packing.error().message);
  const std::string methods = array->text("cell_methods");
  if (cf::has_any_of(methods, {" where "}) && !cf::has_any_of(methods, {"all_area_types"}))
    return cf::refusal(
        path, name,
        fmt::format(
            R"(its cell_methods, "{:.200}", say that it holds for only a part of each cell; multiply it )"
            "by that part, and remove the attribute",
            methods));
  return array;
}

// Whether a dimension without dates may count times: by its words, or by being as bare as "n".
bool may_count_times(const cf::Variable& variable, const Dimension& dimension) {
  const Array* numbers = variable.container().find(dimension.name);
  const std::string words = cf::words_of(
      dimension.name + " " + (numbers ? numbers->text("long_name") + " " + numbers->text("units") : ""));
  const auto is_time = [&](const Dimension& each) { return variable.role_of(each) == cf::time; };
  return cf::has_any_of(words, {"time", "month", " mon ", "day", " doy ", "hour", "year", "date", "week",
                                "season", "step", "record", "period"}) ||
         (dimension.name.size() <= 2 && std::ranges::none_of(variable.array().dimensions, is_time));
}

// The one that is neither of the axes, and has more than one value.
Result<std::optional<std::size_t>> find_records(const cf::Variable& variable,
                                                const std::array<Axis, 2>& axes) {
  const std::vector<Dimension>& dimensions = variable.array().dimensions;
  if (axes[0].dimension == axes[1].dimension)
    return variable.refuse("it is a list of points; regrid it, or give them in a release's `file`");
  std::optional<std::size_t> found;
  for (std::size_t d = 0; d < dimensions.size(); ++d) {
    if (d == axes[0].dimension || d == axes[1].dimension || dimensions[d].length == 1) continue;
    const cf::Role role = variable.role_of(dimensions[d]);
    if (found || (role != cf::time && (role != cf::unknown || !may_count_times(variable, dimensions[d]))))
      return variable.refuse(fmt::format(
          R"(a flux map has only times, latitudes and longitudes; select or sum along "{}"{})",
          dimensions[found && role == cf::time ? *found : d].name,
          !found && role == cf::unknown ? R"(, or if that is its time, rename it to "time")" : ""));
    if (dimensions[d].length > records_max)
      return variable.refuse("it has millions of records; select those of the run");
    found = d;
  }
  return found;
}

}  // namespace

struct Map::Findings {
  Extreme negative, positive;
  std::vector<bool> has_values;  // by record
};

Map::Map(const Section& keys, const std::filesystem::path& folder, const field::Description& field,
         const Release& release)
    : keys_(keys),
      variable_(keys.text("variable", "\"co2\"")),
      calendar_(field::calendar_named(field.calendar).value_or(field::Calendar::standard)),
      objects_(platform::make_objects()) {
  keys.allow_only({"files", "variable", "units", "molar_mass", "positive", "dated", "start", "every"});
  paths_ = match(*objects_, keys, {.folder = folder});
  const std::vector<Dates> dates = open(release);
  periods_ = periods_within(release.period, dates, meaning(), calendar_, keys);

  for (const Period& period : periods_) records_.push_back({period.file, period.record, period.time[0]});
  std::ranges::sort(records_);
  const auto place = [](const Record& record) { return std::pair(record.file, record.index); };
  records_.erase(std::ranges::unique(records_, {}, place).begin(), records_.end());
  for (Period& period : periods_)
    period.record = std::ranges::lower_bound(records_, std::pair(period.file, period.record), {}, place) -
                    records_.begin();
  if (records_.size() * rows().cells.size() > rows_max)
    keys.refuse("files", fmt::format("the run needs {} records of {} rows, and {} rows in all are the most; "
                                     "split the job, and go on with "
                                     "particles.from",
                                     records_.size(), rows().cells.size(), rows_max));

  for (const int a : {0, 1})
    for (const Cell& cell : axes_[a].cells)
      weights_[a].push_back((a == 0 ? 1 : meaning().kg) *
                            (meaning().is_per_square_metre ? field.radius * cell.size : cell.share));

  for (const Period& period : periods_)
    least_rate_ =
        std::min(least_rate_, std::abs(meaning().kg) * period.share / (period.time[1] - period.time[0]));
  const auto whole_size = [](const Cell& cell) { return cell.size / cell.share; };
  for (int a = 0; a < 2 && !meaning().is_per_square_metre; ++a)
    least_rate_ /= field.radius * whole_size(std::ranges::max(axes_[a].cells, {}, whole_size));
}

std::vector<Dates> Map::open(const Release& release) {
  struct Header {
    File file;
    std::array<Axis, 2> axes;
    Reading reading;
    Dates dates;
  };
  const auto read_header = [&](platform::Objects& objects, const std::string& path) -> Result<Header> {
    Buffered buffered(objects);
    const Request request{.format = format_of(buffered, path)};
    if (request.format == field::Format::grib)
      return bad_input(fmt::format(
          "{} is GRIB, whose messages do not say the sign of a flux; convert it, as `grib_to_netcdf` does, "
          R"(and add positive = "down" if values above 0 leave the air, as in the IFS, or else positive = "up")",
          path));
    const Result<field::File> file = find_file(buffered, request.format, path);
    TW_TRY(file);
    const OpenContainer container =
        open_container(buffered, request.format, *file,
                       {.variables = {variable_}, .with_others = true, .with_attributes = true});
    TW_TRY(container);
    const Result<const Array*> array = find_variable(**container, path, variable_);
    TW_TRY(array);
    Pages pages;
    const cf::Variable variable({buffered, pages}, **container, **array, path, request);
    Header header{.file = {*container}};
    for (const cf::Role role : {cf::x, cf::y}) {
      Result<Axis> axis = read_axis(variable, role, release.region[role]);
      TW_TRY(axis);
      header.axes[role] = std::move(*axis);
    }
    const Result<std::optional<std::size_t>> along = find_records(variable, header.axes);
    TW_TRY(along);
    header.file.time_dimension = *along;
    Result<Dates> dates = read_dates(variable, *along ? &(*array)->dimensions[**along] : nullptr, keys_);
    TW_TRY(dates);
    header.dates = std::move(*dates);
    header.reading = meaning_of(variable, header.dates.times && !header.dates.times->means.empty(), keys_);
    return header;
  };

  std::vector<Dates> dates;
  for (std::size_t first = 0; first < paths_.size(); first += files_at_once) {
    std::vector<Result<Header>> some(std::min(files_at_once, paths_.size() - first));
    std::vector<std::optional<Mistake>> mistakes(some.size());
    in_parallel(some.size(), threads_max, [&](std::size_t i) {
      Watched watched(*objects_);
      try {
        some[i] = watched.vouch_for(read_header(watched, paths_[first + i]));
      } catch (const Mistake& mistake) {
        mistakes[i] = mistake;
      }
    });
    for (std::size_t i = 0; i < some.size(); ++i) {
      if (const std::optional<Mistake>& mistake = mistakes[i]) throw Mistake(*mistake);
      Header header = or_refuse(std::move(some[i]), keys_);
      if (files_.empty()) axes_ = header.axes, reading_ = header.reading;
      if (header.axes != axes_ || header.reading.meaning != meaning())
        keys_.refuse("files", fmt::format("{} and {} differ in their {}; make them alike, or give each a "
                                          "[[release]] with its own period",
                                          paths_[0], paths_[first + i],
                                          header.axes != axes_ ? "grids" : "units or signs"));
      files_.push_back(std::move(header.file));
      dates.push_back(std::move(header.dates));
    }
  }
  if (columns().cells.empty() || rows().cells.empty())
    keys_.refuse(
        "files",
        fmt::format(
            "no cell of {} lies within the wind's grid and the region that is wanted; use another map",
            paths_[0]));
  return dates;
}

Selection Map::box_of(const Block& block) const {
  const std::size_t file = records_[block.first_record].file, rank = array_of(file).dimensions.size();
  Selection box{Shape(rank), Shape(rank, 1)};
  const auto cover = [&](std::size_t dimension, const auto& all) {
    const auto [least, most] = std::ranges::minmax(all, {}, [](const auto& each) { return each.index; });
    box.start[dimension] = least.index;
    box.count[dimension] = most.index + 1 - least.index;
  };
  cover(columns().dimension, columns().cells);
  cover(rows().dimension, std::span(rows().cells).first(block.end_row).subspan(block.first_row));
  if (const std::optional<std::size_t> time = files_[file].time_dimension)
    cover(*time, std::span(records_).first(block.end_record).subspan(block.first_record));
  return box;
}

// A block holds whole pieces if it can, so that each is decoded once.
std::vector<Map::Block> Map::blocks() const {
  std::vector<Block> blocks;
  for (std::size_t first = 0, end = 0; first < records_.size(); first = end) {
    const std::size_t file = records_[first].file;
    const Array& array = array_of(file);
    const std::optional<std::size_t> time = files_[file].time_dimension;
    const auto piece = [&](std::size_t d) {
      return array.access == Access::ranges ? 1 : std::min(array.piece[d], array.dimensions[d].length);
    };
    const std::uint64_t row_bytes = values_in(box_of({first, first + 1, 0, 1}).count) * size_of(array.type);
    std::uint64_t height = piece(rows().dimension), length = time ? piece(*time) : 1;
    const auto grow = [&](std::uint64_t& size, std::uint64_t most) {
      while (size < most && row_bytes * height * length < block_bytes_wanted) size *= 2;
    };
    if (time > rows().dimension) grow(length, array.dimensions[*time].length);
    grow(height, array.dimensions[rows().dimension].length);
    if (time) grow(length, array.dimensions[*time].length);
    while (row_bytes * height * length > block_bytes_max && height * length > 1) {
      std::uint64_t& larger = height > length ? height : length;
      larger = divide_up(larger, 2);
    }

    for (end = first + 1; end < records_.size() && records_[end].file == file &&
                          records_[end].index / length == records_[first].index / length;)
      ++end;
    const std::vector<Cell>& cells = rows().cells;
    for (std::size_t row = 0; row < cells.size(); ++row) {
      if (row == 0 || cells[row].index / height != cells[row - 1].index / height)
        blocks.push_back({first, end, row, row});
      ++blocks.back().end_row;
    }
  }
  return blocks;
}

Result<Map::Findings> Map::read(const Block& block, Pages& pages, const Take& take,
                                const Wants& wants) const {
  const std::size_t file = records_[block.first_record].file;
  const Array& array = array_of(file);
  const cf::Packing packing = *cf::Packing::of(array);
  Selection box = box_of(block);
  const std::size_t count = values_in(box.count);
  const std::shared_ptr<float> room = pages.allocate(divide_up(count * size_of(array.type), sizeof(float)));
  box.to = reinterpret_cast<std::byte*>(room.get());
  TW_TRY(files_[file].container->read({*objects_, pages, block_bytes_max}, array, {&box, 1}));
  for (const Result<>& vetted :
       {packing.vet_marks(box.to, count, box.count.back()), packing.vet_range(box.to, count)})
    if (!vetted) return cf::refusal(paths_[file], variable_, vetted.error().message);
  // Unpacking into floats is exact only for these, and several times as fast.
  const bool are_floats = array.type == Type::f32 && !array.has("scale_factor") && !array.has("add_offset");
  if (are_floats) packing.unpack(box.to, count, room.get());

  const auto offset_of = [&](std::size_t dimension, std::uint64_t index) {
    std::uint64_t offset = index - box.start[dimension];
    for (std::size_t d = dimension + 1; d < box.count.size(); ++d) offset *= box.count[d];
    return offset;
  };
  std::vector<std::uint64_t> offsets;
  for (const Cell& cell : columns().cells) offsets.push_back(offset_of(columns().dimension, cell.index));
  std::vector<double> kg(offsets.size());
  Findings findings{.has_values = std::vector<bool>(block.end_record - block.first_record)};
  const std::optional<std::size_t> time = files_[file].time_dimension;
  for (std::size_t record = block.first_record; record < block.end_record; ++record)
    for (std::size_t row = block.first_row; row < block.end_row; ++row) {
      if (!wants(record, row)) continue;
      const std::uint64_t first = offset_of(rows().dimension, rows().cells[row].index) +
                                  (time ? offset_of(*time, records_[record].index) : 0);
      const auto weigh = [&](auto value_at) {
        Extreme negative = findings.negative, positive = findings.positive;
        bool has_values = false;
        const double weight = weights_[1][row];
        for (std::size_t i = 0; i < kg.size(); ++i) {
          const double value = value_at(first + offsets[i]);
          has_values |= !std::isnan(value);
          if (value < -negative.next) [[unlikely]]
            negative.add(-value);
          if (value > positive.next) [[unlikely]]
            positive.add(value);
          kg[i] = std::isnan(value) ? 0 : value * weights_[0][i] * weight;
        }
        findings.negative = negative, findings.positive = positive;
        if (has_values) findings.has_values[record - block.first_record] = true;
      };
      if (are_floats) {
        weigh([values = room.get()](std::uint64_t at) { return values[at]; });
      } else {
        with_type(array.type, [&]<class Raw>(Raw) {
          weigh([&, zero = packing.unpack(0)](std::uint64_t at) {
            const auto stored = static_cast<double>(load<Raw>(box.to + at * sizeof(Raw)));
            return stored == 0 ? zero : packing.unpack(stored);
          });
        });
      }
      take(record, row, kg);
    }
  return findings;
}

void Map::read_and_check(const Take& take, const WantsRecord& wants) const {
  const Wants rows = [&](std::size_t record, std::size_t) { return wants(record); };
  const std::vector<Block> blocks = blocks_for(rows);
  const std::vector<Findings> findings = read(blocks, take, rows);
  const auto refuse = [&](std::size_t record, const std::string& why) {
    keys_.refuse("files", cf::refusal(paths_[records_[record].file], variable_, why).value().message);
  };
  Extreme negative, positive;
  for (const Findings& each : findings) negative.add(each.negative), positive.add(each.positive);
  if (const std::optional<double> mark = mark_among(negative, positive, least_rate_)) {
    const auto has_it = [&](const Findings& each) {
      return -each.negative.size == *mark || each.positive.size == *mark;
    };
    refuse(blocks[std::ranges::find_if(findings, has_it) - findings.begin()].first_record,
           fmt::format("it holds {:.7g}, which looks like a mark for what is missing; give it that "
                       "_FillValue, or replace those by 0",
                       *mark));
  }
  std::vector<bool> has_values;
  for (std::size_t record = 0; record < records_.size(); ++record) has_values.push_back(!wants(record));
  for (std::size_t b = 0; b < blocks.size(); ++b)
    for (std::size_t record = blocks[b].first_record; const bool has : findings[b].has_values) {
      if (has) has_values[record] = true;
      ++record;
    }
  if (const std::size_t record = std::ranges::find(has_values, false) - has_values.begin();
      record < records_.size())
    refuse(record, fmt::format("all its values for {} are missing, in the region that is wanted; fetch it "
                               "again, or if nothing is "
                               "emitted then, replace them by 0",
                               to_string(date_at(records_[record].time, calendar_))));
}

void Map::read(const Take& take, const Wants& wants) const { read(blocks_for(wants), take, wants); }

std::vector<Map::Block> Map::blocks_for(const Wants& wants) const {
  std::vector<Block> all = blocks();
  std::erase_if(all, [&](const Block& block) {
    for (std::size_t record = block.first_record; record < block.end_record; ++record)
      for (std::size_t row = block.first_row; row < block.end_row; ++row)
        if (wants(record, row)) return false;
    return true;
  });
  return all;
}

std::vector<Map::Findings> Map::read(std::span<const Block> all, const Take& take, const Wants& wants) const {
  std::uint64_t bytes = 1;
  for (const Block& block : all)
    bytes = std::max(
        bytes, values_in(box_of(block).count) * size_of(array_of(records_[block.first_record].file).type));
  Pages pages;
  std::vector<Findings> findings(all.size());
  const auto read_one = [&](std::size_t b) {
    return read(all[b], pages, take, wants).map([&](Findings found) { findings[b] = std::move(found); });
  };
  or_refuse(try_in_parallel(all.size(), std::clamp<std::size_t>(held_bytes_max / bytes, 1, threads_max),
                            read_one, 1)
                .map([] { return true; }),
            keys_);
  return findings;
}

}  // namespace tidewright::job::flux
