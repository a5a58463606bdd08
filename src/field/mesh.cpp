#include "field/mesh.hpp"

#include <cmath>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

namespace tidewright::field {
namespace {

constexpr double degrees_quantum = 0x1p-24;  // so that floats beyond half a degree are kept exactly
constexpr unsigned missing = 1, u_closed = 2, v_closed = 4;

using Whole = std::array<std::int64_t, 2>;

std::int64_t predicted(const std::vector<Whole>& known, std::size_t at, std::size_t columns, int a) {
  const bool has_left = at % columns > 0, has_below = at >= columns;
  return (has_left ? known[at - 1][a] : 0) + (has_below ? known[at - columns][a] : 0) -
         (has_left && has_below ? known[at - columns - 1][a] : 0);
}

}  // namespace

void Mesh::set_points(const std::vector<MeshPoint>& points, std::size_t columns, bool on_sphere) {
  double largest = 1e-30;
  for (const MeshPoint& point : points)
    largest = std::fmax(largest, std::fmax(std::abs(point.x), std::abs(point.y)));
  packed = {on_sphere ? degrees_quantum : std::ldexp(1.0, std::ilogb(largest) - 39)};
  cache = std::make_shared<Cache>();
  std::vector<Whole> known(points.size());
  for (std::size_t at = 0; at < points.size(); ++at) {
    const MeshPoint& point = points[at];
    const bool is_missing = std::isnan(point.x + point.y) ||
                            (on_sphere && (std::abs(point.x) > 1e4 || std::abs(point.y) > 90.001));
    packed.flags.push_back(static_cast<std::byte>(
        (is_missing ? missing : 0) | (point.u_closed ? u_closed : 0) | (point.v_closed ? v_closed : 0)));
    for (int a = 0; a < 2 && !is_missing; ++a) {
      known[at][a] = std::llround((a == 0 ? point.x : point.y) / packed.quantum);
      protozero::add_varint_to_buffer(
          &packed.coordinates, protozero::encode_zigzag64(known[at][a] - predicted(known, at, columns, a)));
    }
  }
}

std::vector<MeshPoint> Mesh::points(std::size_t columns) const {
  std::vector<MeshPoint> points(packed.flags.size());
  std::vector<Whole> known(points.size());
  const char *next = packed.coordinates.data(), *const end = next + packed.coordinates.size();
  for (std::size_t at = 0; at < points.size(); ++at) {
    const auto flags = static_cast<unsigned>(packed.flags[at]);
    points[at] = {NAN, NAN, (flags & u_closed) != 0, (flags & v_closed) != 0};
    if (flags & missing) continue;
    for (int a = 0; a < 2; ++a)
      known[at][a] =
          predicted(known, at, columns, a) + protozero::decode_zigzag64(protozero::decode_varint(&next, end));
    points[at].x = static_cast<double>(known[at][0]) * packed.quantum;
    points[at].y = static_cast<double>(known[at][1]) * packed.quantum;
  }
  return points;
}

}  // namespace tidewright::field
