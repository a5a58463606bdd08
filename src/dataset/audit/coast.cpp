#include "dataset/audit/coast.hpp"

#include <cmath>

#include "dataset/mesh/sheet.hpp"

namespace tidewright::dataset {

Result<std::shared_ptr<const Coast::Mask>> Coast::mask(platform::Objects& objects) {
  if (const std::scoped_lock lock(mutex_); mask_) return mask_;
  const Result<Sheet> sheet = read_sheet(objects, {&*field_.mesh->source.mask, 1}, field_.variables[0].name);
  if (!sheet && sheet.error().kind == Error::Kind::bad_input) return failure(sheet.error().message);
  TW_TRY(sheet);
  Mask read{sheet->columns, sheet->rows};
  for (const field::MeshPoint& point : sheet->points) read.is_wet.push_back(point.x > 0.5);
  const std::scoped_lock lock(mutex_);
  return mask_ = std::make_shared<const Mask>(std::move(read));
}

Result<std::vector<float>> Coast::on_open_faces(platform::Objects& objects, field::SlabKey key,
                                                const field::Slab& slab) {
  const Result<std::shared_ptr<const Mask>> found = mask(objects);
  TW_TRY(found);
  const Mask& cells = **found;
  // As in close_faces(): a face follows the centre of its own number, and the outermost centres are no cells.
  const std::size_t di = key.variable == 0 ? 1 : 0, dj = 1 - di;
  const auto is_open = [&](std::size_t i, std::size_t j) {
    return i >= dj && j >= di && i + 1 < cells.columns && j + 1 < cells.rows &&
           cells.is_wet[j * cells.columns + i] && cells.is_wet[(j + dj) * cells.columns + i + di];
  };
  const field::Box box = field::Slabs(field_, key).box_in_file(key.slab);
  std::vector<float> values(slab.values.get(), slab.values.get() + slab.bytes / sizeof(float));
  const auto offset = [&](int axis, std::int32_t n) { return n * std::abs(slab.strides[axis]); };
  for (std::int32_t j = 0; j < box.size[1]; ++j)
    for (std::int32_t i = 0; i < box.size[0]; ++i) {
      if (is_open(box.first[0] + i, box.first[1] + j)) continue;
      for (std::int32_t k = 0; k < box.size[2]; ++k) values[offset(0, i) + offset(1, j) + offset(2, k)] = NAN;
    }
  return values;
}

}  // namespace tidewright::dataset
