#include "sim/scale/archive.hpp"

#include "base/arithmetic.hpp"
#include "dataset/formula/flows.hpp"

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

Archive::Archive(World& world, const Miniature& job, ArchiveSpeed speed)
    : world_(world), job_(job), speed_(speed), whole_(job.small.job.field, one_brick(job.small.job.field)) {
  TW_CHECK(std::exchange(open_archive, this) == nullptr);
}

Archive::~Archive() { open_archive = nullptr; }

field::Description Archive::describe() const {
  field::Description files = whole_.field();
  files.flow = field::Flow::files;
  const std::int32_t strips = divide_up(points(job_.full.field, 2), points(files, 2));
  const std::int32_t rows = std::max<std::int32_t>(divide_up(points(files, 1), strips), rows_min);
  files.files.layouts = {{.slab = {points(files, 0), rows, 1}}};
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

field::SharedSlab Archive::slab(const field::Description& files, field::SlabKey key) {
  const field::Box grid = whole_.box(0);
  const std::ptrdiff_t components = files.wind_components;
  field::Slab slab{
      .box = field::Slabs(files, key).box(key.slab),
      .values = snapshot(key.member, key.snapshot),
      .origin = key.variable,
      .strides = {components, components * grid.size[0], components * grid.size[0] * grid.size[1]}};
  for (int axis = 0; axis < 3; ++axis)
    slab.origin += (slab.box.first[axis] - grid.first[axis]) * slab.strides[axis];

  const double bytes =
      1.0 * slab.box.points() * sizeof(float) * job_.full.field.snapshot_bytes() / files.snapshot_bytes();
  slab.bytes = bytes / job_.field_byte_weight;  // as the field memory is shrunk
  bytes_read_ += bytes;
  return std::make_shared<field::Slab>(std::move(slab));
}

std::vector<field::SharedSlab> Archive::read(const field::Description& files,
                                             std::span<const field::SlabKey> keys) {
  const double before = bytes_read_;
  std::vector<field::SharedSlab> slabs;
  for (const field::SlabKey key : keys) slabs.push_back(slab(files, key));
  const double bytes = bytes_read_ - before;
  free_at_ = std::max(free_at_, world_.now()) + scaled(1s, bytes / speed_.bytes_per_second);
  world_.background_wait =
      free_at_ - world_.now() + std::ssize(keys) * seek_time + scaled(1ns, bytes * speed_.inflate_byte_ns);
  return slabs;
}

using SlabsRead = Result<std::vector<field::SharedSlab>>;
using Keys = std::span<const field::SlabKey>;
using dataset::Dataset, dataset::Pages, platform::Objects;

SlabsRead shipped_read_slabs(const Dataset&, Objects&, Keys, Pages&) asm("__real_" READ_SLABS);
SlabsRead read_slabs(const Dataset&, Objects&, Keys, Pages&) asm("__wrap_" READ_SLABS);

SlabsRead read_slabs(const Dataset& dataset, Objects& objects, Keys keys, Pages& pages) {
  if (open_archive == nullptr) return shipped_read_slabs(dataset, objects, keys, pages);
  return open_archive->read(dataset.field(), keys);
}

}  // namespace tidewright::sim
