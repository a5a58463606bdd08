#include "sums/binner.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace tidewright::sums {
namespace {

std::vector<double> even(double from, double to, int cells) {
  std::vector<double> edges;
  for (int i = 0; i < cells; ++i) edges.push_back(from + (to - from) * i / cells);
  edges.push_back(to);
  return edges;
}

// By the definition: the edges are moved by whole turns, and a cell includes its lower one.
std::optional<std::uint64_t> cell_among(const std::vector<double>& edges, double x, bool is_longitude) {
  if (edges.empty()) return 0;
  for (int turns = is_longitude ? -2 : 0; turns <= (is_longitude ? 1 : 0); ++turns) {
    for (std::size_t i = 0; i + 1 < edges.size(); ++i)
      if (x >= edges[i] + 360 * turns && x < edges[i + 1] + 360 * turns) return i;
  }
  return std::nullopt;
}

// Half are on an edge, or next to one by the last bit.
double draw(const std::vector<double>& edges, bool is_longitude, std::mt19937_64& random) {
  if (edges.empty()) return 1;
  const double span = edges.back() - edges.front(), share = std::generate_canonical<double, 53>(random);
  const bool is_near_edge = random() % 2 == 0;
  double x = is_near_edge ? edges[random() % edges.size()] : edges.front() + span * (1.2 * share - 0.1);
  if (is_longitude) x -= 360 * std::floor((x + 180) / 360);
  return is_near_edge && random() % 3 != 0 ? std::nextafter(x, random() % 2 == 0 ? 1e300 : -1e300) : x;
}

struct Case {
  bool is_sphere;
  std::array<std::vector<double>, 3> edges;
  Step every;
};

TEST(Binner, PutsEachTermWhereTheEdgesSay) {
  const std::vector<Case> cases = {
      {true, {even(-180, 180, 360), even(-90, 90, 180), {0, 1, 50, 100, 20000}}, 480},
      {true, {even(0, 360, 7), even(-0.3, 0.7, 10), {}}, 1},
      {true, {even(170.1, 190.3, 101), even(10, 20, 3), even(100, 1000, 137)}, 7},
      {true, {even(-360, -1, 5), even(10, 20, 3), {1, 2}}, 3},
      {false, {even(1e9, 1e9 + 1e-4, 50), even(-1e-9, 3e-9, 9), even(0, 1, 3)}, 49}};
  std::mt19937_64 random(1);
  int turn = 0;
  for (const auto& [is_sphere, edges, every] : cases) {
    for (const bool is_weighted : {false, true}) {
      job::Job job;
      job.field.radius = is_sphere ? 6e6 : 0;
      job.field.members = 3;
      job.timeline.steps = 1000;
      const job::Grid& grid = job.grids.emplace_back(job::Grid{.edges = edges, .every = every, .classes = 2});
      const auto set =
          static_cast<InstructionSet>(std::min<int>(turn++ % 3, static_cast<int>(best_instruction_set())));
      Binner binner(job, 0, set);
      binner.begin(2);
      Accumulator sums(2, set);
      Table wanted, got;
      field::Vecs at;
      Lanes<double> classes, weights;
      Lanes<Step> steps;
      for (int batch = 0; batch < 1000; ++batch) {
        const LaneMask lanes = static_cast<std::uint32_t>(random() | random());
        for (int i = 0; i < field::lanes_max; ++i) {
          const bool moves = batch == 0 || random() % 2 == 0;
          if (moves) steps[i] = 1 + random() % 1000;
          if (moves) classes[i] = random() % 2;
          weights[i] = is_weighted ? std::ldexp(random() % 5 - 2.0, random() % 90) / 3 : 1;
          std::optional cell = static_cast<Cell>(classes[i]);
          for (int a = 2; a >= 0; --a) {
            if (moves) at[a][i] = draw(edges[a], is_sphere && a == 0, random);
            const auto along = cell_among(edges[a], at[a][i], is_sphere && a == 0);
            cell = cell && along ? std::optional(*cell * grid.cells(a) + *along) : std::nullopt;
          }
          if (cell && (lanes >> i & 1) != 0)
            wanted.add(Cells(job).range_of({0, 2, (steps[i] - 1) / every}).first + *cell,
                       Sum::of(weights[i]));
        }
        binner.add(lanes, {at[0], at[1], at[2], steps, &classes, is_weighted ? &weights : nullptr}, sums);
      }
      Entries entries;
      sums.take(entries);
      got.add(entries);
      EXPECT_GT(wanted.size(), 2000U);
      EXPECT_TRUE(got.take_sorted() == wanted.take_sorted()) << edges[0].front() << " " << is_weighted;
    }
  }
}

}  // namespace
}  // namespace tidewright::sums
