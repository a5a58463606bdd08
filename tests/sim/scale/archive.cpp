#include "sim/scale/archive.hpp"

#include <xxhash.h>

#include <unordered_set>

#include "base/arithmetic.hpp"
#include "dataset/formula/flows.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::sim {
namespace {

constexpr Duration seek_time = 5ms;
constexpr std::int32_t rows_min = 12;  // or a brick would have several parts in each level

Archive* open_archive = nullptr;

field::BrickShape one_brick(const field::Description& field) {
  field::BrickShape shape;
  for (int axis = 0; axis < 3; ++axis) shape.cells[axis] = std::max(field.axes[axis].cells(), 1);
  return shape;
}

std::int32_t points(const field::Description& field, int axis) { return field.axes[axis].points.size(); }

}  // namespace

using SlabsRead = Result<std::vector<field::SharedSlab>>;
using Keys = std::span<const field::SlabKey>;
using dataset::Dataset, dataset::Pages, platform::Objects;

SlabsRead shipped_read_slabs(const Dataset&, Objects&, Keys, Pages&) asm("__real_" READ_SLABS);
SlabsRead read_slabs(const Dataset&, Objects&, Keys, Pages&) asm("__wrap_" READ_SLABS);
Result<dataset::JudgedSlabs> shipped_read_each(const Dataset&, Objects&, Keys,
                                               Pages&) asm("__real_" READ_EACH);
Result<dataset::JudgedSlabs> read_each(const Dataset&, Objects&, Keys, Pages&) asm("__wrap_" READ_EACH);

// Each slab is an object, known by its stamp, and a read of no bytes takes the time of reading it all.
// As in platform::DiskCache, a scan that does not fit keeps its beginning.
class Archive::Mount final : public platform::Objects {
 public:
  Mount(Archive& archive, Machine& machine, double cache_bytes)
      : archive_(archive), machine_(machine), room_(cache_bytes) {}

  Result<std::optional<platform::Object>> stat(const std::string&) override { return std::nullopt; }
  Result<platform::Globbed> glob(const std::string&) override { return {}; }

  Result<> read(const platform::Object& slab, std::uint64_t, std::span<std::byte>) override {
    World& world = archive_.world_;
    const auto bytes = static_cast<double>(slab.bytes);
    Duration& wait = world.background_wait;
    wait = std::max(wait, kept_.contains(slab.stamp) ? from_disk(bytes) : from_source(slab.stamp, bytes));
    world.after(wait, [cores = machine_.cores] { cores->take(); });
    wait += scaled(1ns, bytes * archive_.speed_.inflate_byte_ns * machine_.cores->slowness(world.now()));
    world.after(wait, [cores = machine_.cores] { cores->give_back(1); });
    return {};
  }

 private:
  Duration use_disk(double bytes) {
    return machine_.latest().disk.occupy(scaled(1s, bytes / archive_.speed_.disk_bytes_per_second));
  }

  Duration from_disk(double bytes) {
    archive_.bytes_from_caches_ += bytes;
    return use_disk(bytes);
  }

  Duration from_source(std::int64_t name, double bytes) {
    if (bytes <= room_) {
      room_ -= bytes;
      kept_.insert(name);
      use_disk(bytes);
    }
    archive_.bytes_read_ += bytes;
    const Duration now = archive_.world_.now();
    archive_.free_at_ =
        std::max(archive_.free_at_, now) + scaled(1s, bytes / archive_.speed_.bytes_per_second);
    return archive_.free_at_ - now + seek_time;
  }

  Archive& archive_;
  Machine& machine_;
  double room_;
  std::unordered_set<std::int64_t> kept_;
};

Archive::Archive(World& world, const Miniature& job, ArchiveSpeed speed)
    : world_(world), job_(job), speed_(speed), whole_(job.small.job.field, one_brick(job.small.job.field)) {
  TW_CHECK(std::exchange(open_archive, this) == nullptr);
  if (!job.coarse) return;
  const auto real = std::make_shared<Dataset>(std::make_shared<field::Description>(*job.coarse));
  coarse_.emplace(*job.coarse, [real, objects = std::shared_ptr(platform::make_objects()),
                                pages = std::make_shared<Pages>()](field::SlabKey key) {
    return shipped_read_slabs(*real, *objects, {&key, 1}, *pages).value().front();
  });
}

Archive::~Archive() { open_archive = nullptr; }

void Archive::mount(Machine& machine, double cache_bytes) {
  machine.objects = std::make_shared<Mount>(*this, machine, cache_bytes);
}

field::Description Archive::describe() const {
  field::Description files = whole_.field();
  if (coarse_) return files;
  files.flow = field::Flow::files;
  const std::int32_t strips = divide_up(points(job_.full.field, 2), points(files, 2));
  const std::int32_t rows = std::max<std::int32_t>(divide_up(points(files, 1), strips), rows_min);
  files.files.layouts = {{.slab = {points(files, 0), rows, 1}}};
  if (points(files, 2) == points(job_.full.field, 2)) {
    const field::Index brick = job_.full.plan.bricks.cells;
    files.files.layouts = {{.slab = {points(files, 0), brick[1], brick[2]}}};
  }
  files.files.files = {{{"archive"}}};
  for (std::uint32_t member = 0; member < files.members; ++member)
    files.files.members.emplace_back(files.variables.size(),
                                     std::vector{field::Stretch{.member_in_file = member}});
  return files;
}

std::shared_ptr<float> Archive::snapshot(std::uint32_t member, std::uint32_t index) {
  std::weak_ptr<float>& known = snapshots_[{member, index}];
  if (std::shared_ptr<float> values = known.lock()) return values;
  const std::shared_ptr<float> values(new float[whole_.floats_max()], std::default_delete<float[]>());
  dataset::generate_brick(whole_, {member, index, 0}, values.get());
  known = values;
  return values;
}

field::Slab Archive::generate(const field::Description& files, field::SlabKey key) {
  const field::Box grid = whole_.box(0);
  const std::ptrdiff_t components = files.wind_components;
  field::Slab slab{
      .box = field::Slabs(files, key).box(key.slab),
      .values = snapshot(key.member, key.snapshot),
      .origin = key.variable,
      .strides = {components, components * grid.size[0], components * grid.size[0] * grid.size[1]}};
  for (int axis = 0; axis < 3; ++axis)
    slab.origin += (slab.box.first[axis] - grid.first[axis]) * slab.strides[axis];
  return slab;
}

field::SharedSlab Archive::slab(const field::Description& files, field::SlabKey key) {
  field::Slab slab = coarse_ ? coarse_->slab(files, key) : generate(files, key);
  slab.bytes = full_bytes(files, slab.box) / job_.field_byte_weight;  // as the field memory is shrunk
  return std::make_shared<field::Slab>(std::move(slab));
}

double Archive::full_bytes(const field::Description& files, const field::Box& box) const {
  return 1.0 * box.points() * sizeof(float) * job_.full.field.snapshot_bytes() / files.snapshot_bytes();
}

std::vector<field::SharedSlab> Archive::read(const field::Description& files, platform::Objects& objects,
                                             std::span<const field::SlabKey> keys) {
  std::vector<field::SharedSlab> slabs;
  for (const field::SlabKey key : keys) {
    const auto bytes =
        static_cast<std::uint64_t>(full_bytes(files, slabs.emplace_back(slab(files, key))->box));
    const auto name = static_cast<std::int64_t>(XXH3_64bits(&key, sizeof key));
    // This only takes virtual time. It fails in the single-machine run, whose objects are real.
    std::ignore = objects.read({"", bytes, name}, 0, {});
  }
  return slabs;
}

SlabsRead read_slabs(const Dataset& dataset, Objects& objects, Keys keys, Pages& pages) {
  if (open_archive == nullptr) return shipped_read_slabs(dataset, objects, keys, pages);
  return open_archive->read(dataset.field(), objects, keys);
}

Result<dataset::JudgedSlabs> read_each(const Dataset& dataset, Objects& objects, Keys keys, Pages& pages) {
  if (open_archive == nullptr) return shipped_read_each(dataset, objects, keys, pages);
  const std::vector<field::SharedSlab> slabs = open_archive->read(dataset.field(), objects, keys);
  return dataset::JudgedSlabs(slabs.begin(), slabs.end());
}

}  // namespace tidewright::sim
