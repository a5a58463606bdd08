// How a job's seeds are cut into the pieces that the store keeps.
#pragma once

#include "base/arithmetic.hpp"
#include "job/job.hpp"
#include "job/packed_seeds.hpp"

namespace tidewright::control {

constexpr std::size_t seed_piece_bytes = 512 * KiB;
constexpr std::uint64_t seed_pieces_max = 1 << 21;  // of a job, since the coordinator keeps count of each
constexpr std::size_t seeds_per_piece(std::size_t values) {
  return std::max<std::size_t>(seed_piece_bytes / job::packed_seed_bytes(values), 1);
}

inline std::uint32_t seed_pieces_of(const job::Job& job) {
  const std::uint64_t rows = job.seeding.listed ? job.seed_rows() : 0;
  return static_cast<std::uint32_t>(divide_up(rows, seeds_per_piece(job.seeding.columns.size())));
}

// The rows of one shard.
struct SeedSpan {
  std::uint64_t first = 0, count = 0;
  std::size_t per_piece = 1;

  static SeedSpan of(const job::Job& job, std::uint32_t shard) {
    const job::TrajectoryRange range = job.trajectories_of(shard);
    return {range.first % job.seed_rows(), range.size(), seeds_per_piece(job.seeding.columns.size())};
  }
  std::uint32_t first_piece() const { return static_cast<std::uint32_t>(first / per_piece); }
  std::uint32_t end_piece() const { return static_cast<std::uint32_t>(divide_up(first + count, per_piece)); }
};

}  // namespace tidewright::control
