// What a client asks of stored records, for their holders to work out. It says all that they must know of the
// job, so a node needs nothing but its chunks, and it trusts none of it.
#pragma once

#include <variant>

#include "job/selection.hpp"
#include "store/messages.hpp"

namespace tidewright::store::query {

// Where a column lies in a record.
struct Place {
  std::uint32_t offset = 0;
  job::Column::Type type = job::Column::Type::f64;

  static Place of(const job::Job& job, std::size_t column);
  std::uint32_t bytes() const { return job::Column{.type = type}.bytes(); }
  bool fits(std::uint32_t record_bytes) const {
    return type <= job::Column::Type::i32 && std::uint64_t{offset} + bytes() <= record_bytes;
  }
  void serialize(auto& archive) { archive(offset, type); }
};

// The answer is an excerpt: see excerpt.hpp.
struct AllRecords {
  void serialize(auto&) {}
};

// The answer is an excerpt with the first record of each trajectory at which the program's step calls `stop`.
struct Condition {
  static constexpr std::size_t program_bytes_max = 512 * KiB;
  static constexpr std::size_t readers_program_bytes_max =
      48 * KiB;  // so that a whole query fits their frame

  std::string program;
  std::vector<Place> inputs;      // its first keywords are these columns of the record
  std::uint32_t state_words = 0;  // and the others last along the trajectory
  double start = 0, dt = 0;
  std::uint64_t particles = 0;  // of each member

  // For each trajectory: whether it has met the condition, and those words.
  std::size_t carried_bytes() const { return 1 + state_words * sizeof(std::uint64_t); }
  void serialize(auto& archive) { archive(program, inputs, state_words, start, dt, particles); }
};

// The answer is encoded sums, in the cells of a job that has one member and this one job::Grid. Each record
// but a trajectory's first adds its weight for every step since the one before.
struct Map {
  struct Axis {
    double from = 0, to = 0;
    std::uint32_t cells = 0;

    void serialize(auto& archive) { archive(from, to, cells); }
  };
  std::array<Axis, 2> axes;
  std::vector<double> layers;  // their edges
  std::uint32_t classes = 1;
  Step every = 1, steps = 0;
  bool is_on_a_sphere = false, is_by_height = false;
  bool doubts_landings = false;  // records do not say where the wall was that a particle left by
  std::optional<Place> x, y, vertical, weight, class_number;

  // For each trajectory.
  struct Carried {
    Step next = 0;          // the step after its last record, or 0
    std::int32_t side = 0;  // of the layers, on which that record lay: -1, 1, or 0 within them
  };

  void serialize(auto& archive) {
    archive(axes, layers, classes, every, steps, is_on_a_sphere, is_by_height, doubts_landings, x, y,
            vertical, weight, class_number);
  }
};

struct Question {
  std::uint32_t slice_trajectories = 0, record_bytes = 0;  // of the job's SliceFormat
  job::Periods periods;                                    // records at other steps are not seen
  std::vector<Place> columns;                              // that an excerpt keeps, ascending
  std::variant<AllRecords, Condition, Map> kind;

  static Question about(const job::Job& job, const job::Selection& selection);
  std::size_t kept_bytes() const;  // of a record

  void serialize(auto& archive) { archive(slice_trajectories, record_bytes, periods, columns, kind); }
};

// Works through the first of a query's legs, and as many more as take a moment. Those that were not read have
// no slices. The slices have been checked; the query may be anything.
Finding answer(const Query& query, std::span<const Slices::Leg> legs);

}  // namespace tidewright::store::query
