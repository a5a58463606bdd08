#include "dataset/layout.hpp"

#include <algorithm>

#include "base/arithmetic.hpp"
#include "field/slab.hpp"

namespace tidewright::dataset {
namespace {

// Below these sizes, a request costs more than its bytes. A slab is a few requests. Larger ones would read
// much that no particle is near.
constexpr std::uint64_t request_bytes = 64 * KiB, slab_bytes = 256 * KiB;
constexpr std::uint64_t bands_bytes = 128 * KiB;  // a plume is only a few dozen levels deep
// A blosc block on the border between two parts is read for both, so a part should hold many.
constexpr std::uint64_t blocks_part_bytes = 8 * MiB;
// A larger piece is cut into bands, so that a small cache can keep just what the particles are near.
constexpr std::uint64_t slab_bytes_max = 4 * MiB, band_bytes = 512 * KiB;
// A ring grid's piece keeps its levels together if it can, since they share the work of finding the rings.
constexpr std::uint64_t ring_cells_min = 1 << 16;
// A smaller slab costs more to ask for and to keep than its values do, however many times its piece holds.
constexpr std::uint64_t slab_values_min = 256;
// A variable without levels is the same at all of them.
constexpr std::int32_t every_level = 1 << 30;

// The points that two bricks share, with the usual halo of one cell.
constexpr std::int32_t seam = 3;
constexpr std::int32_t seamed_row_max = 8192;  // with longer ones, a brick's rows would be too large a slab

// The size of equal parts of `whole`, if none may be larger than `most`.
std::uint64_t even_share(std::uint64_t whole, std::uint64_t most) {
  return divide_up(whole, divide_up(whole, most));
}

// Parts must not straddle pieces, so their size divides the piece's, unless that spans the dimension.
std::uint64_t part_of(std::uint64_t piece, std::uint64_t length, std::uint64_t most) {
  if (piece >= length || piece <= most) return even_share(piece, most);
  std::uint64_t size = most;
  while (piece % size != 0) --size;
  if (size > most / 8) return size;
  for (size = most; piece % size != 0;) ++size;
  return size;
}

// Cuts the slowest dimensions first, which leaves one range of the piece.
Shape cut(Shape shape, const Shape& lengths, std::uint64_t values_max) {
  for (std::size_t d = 0; d < shape.size(); ++d) {
    const std::uint64_t inner = values_in({shape.begin() + d + 1, shape.end()});
    const bool is_last_cut = inner <= values_max;
    shape[d] = is_last_cut ? part_of(shape[d], lengths[d], values_max / inner) : 1;
    if (is_last_cut) break;
  }
  return shape;
}

// For bands of whole rows. Short rows go in bands of several bricks.
void follow_bricks(field::Layout& layout, std::uint64_t row_bytes, std::uint64_t levels) {
  std::array<std::int32_t, 3>& seams = layout.seams.emplace();
  layout.slab[1] = field::read_brick_rows;
  while (2 * layout.slab[1] * row_bytes < request_bytes) layout.slab[1] *= 2;
  seams[1] = seam;
  if (levels - 1 <= field::read_brick_levels_max) return;
  layout.slab[2] = static_cast<std::int32_t>(even_share(levels - 1, field::read_brick_levels_max));
  seams[2] = seam;
}

}  // namespace

field::Layout choose_layout(const Array& array, std::array<std::int8_t, 5> dimension) {
  Shape lengths = array.shape(), piece = array.piece;
  for (std::size_t d = 0; d < piece.size(); ++d) {
    lengths[d] = std::max<std::uint64_t>(lengths[d], 1);
    piece[d] = std::min(piece[d], lengths[d]);
  }
  const auto is_space = [&](std::size_t d) { return std::count(&dimension[0], &dimension[3], int(d)) > 0; };
  const std::uint64_t value_bytes = size_of(array.type);

  // What is read and decoded together.
  Shape unit = piece;
  if (array.access == Access::ranges) {
    for (std::size_t d = 0; d < unit.size() && !is_space(d); ++d) unit[d] = 1;
    unit = cut(unit, lengths, request_bytes / value_bytes);
  } else if (array.access == Access::blocks && values_in(piece) * value_bytes > 2 * blocks_part_bytes) {
    unit = cut(unit, lengths, blocks_part_bytes / value_bytes);
  }
  // Small ones are joined to their neighbours in the file. A band of rows is joined to those of other levels.
  const bool is_band = dimension[1] >= 0 && unit[dimension[1]] < piece[dimension[1]];
  const std::uint64_t values_wanted = (is_band ? bands_bytes : slab_bytes) / value_bytes;
  const std::size_t slowest =
      std::ranges::min(std::span(dimension).first(3), {}, [](std::uint8_t d) { return d; });
  for (std::size_t d = unit.size(); d-- > 0;) {
    if (!is_space(d) || (unit[d] < piece[d] && d != slowest)) continue;
    const std::uint64_t room = std::max<std::uint64_t>(values_wanted / values_in(unit), 1);
    unit[d] = std::min(unit[d] * even_share(divide_up(lengths[d], unit[d]), room), lengths[d]);
  }

  const std::uint64_t values_at_once = values_in(unit);
  std::uint64_t slab_values = 1;
  for (std::size_t d = 0; d < unit.size(); ++d) slab_values *= is_space(d) ? unit[d] : 1;
  for (std::size_t d = unit.size(); d-- > 0;) {
    if (!is_space(d) || unit[d] < piece[d]) continue;
    const std::uint64_t joined =
        std::min(unit[d] * std::max<std::uint64_t>(slab_values_min / slab_values, 1), lengths[d]);
    slab_values = slab_values / unit[d] * joined;
    unit[d] = joined;
  }

  Shape slab = unit;
  for (std::size_t d = 0; d < slab.size(); ++d)
    if (!is_space(d)) slab[d] = 1;
  if (const int cells = dimension[0];
      cells >= 0 && dimension[1] < 0 && values_in(slab) > slab_bytes_max / sizeof(float))
    slab[cells] =
        part_of(slab[cells], lengths[cells],
                std::max(ring_cells_min, band_bytes / sizeof(float) * slab[cells] / values_in(slab)));
  if (values_in(slab) > slab_bytes_max / sizeof(float)) slab = cut(slab, lengths, band_bytes / sizeof(float));

  field::Layout layout{dimension};
  for (int a = 0; a < 3; ++a) {
    const int d = dimension[a];
    const bool spans = d >= 0 && lengths[d] > 1;
    layout.slab[a] = spans ? static_cast<std::int32_t>(slab[d]) : every_level;
    layout.piece_slabs[a] = spans ? static_cast<std::int32_t>(divide_up(unit[d], slab[d])) : 1;
    if (!spans) layout.dimension[a] = -1;
  }
  if (dimension[3] >= 0) layout.slab_snapshots = static_cast<std::uint32_t>(unit[dimension[3]]);
  if (dimension[4] >= 0) layout.slab_members = static_cast<std::uint32_t>(unit[dimension[4]]);
  // The stored bytes, and the decoded ones.
  const std::uint64_t decoded = array.access == Access::whole ? values_in(array.piece) : 0;
  layout.scratch_bytes = 2 * std::max(values_at_once, decoded) * value_bytes;

  const int last = static_cast<int>(unit.size()) - 1;
  if (array.access == Access::ranges && is_band && dimension[0] == last && dimension[1] == last - 1 &&
      unit[last] == lengths[last] && piece[last - 1] == lengths[last - 1] && lengths[last] <= seamed_row_max)
    follow_bricks(layout, lengths[last] * value_bytes, dimension[2] < 0 ? 1 : lengths[dimension[2]]);
  return layout;
}

}  // namespace tidewright::dataset
