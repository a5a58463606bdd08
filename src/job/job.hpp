// A checked job: everything that a node needs to trace any part of it, except a seed file's rows.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <variant>

#include "base/arithmetic.hpp"
#include "base/bytes.hpp"
#include "field/brick.hpp"
#include "job/grid.hpp"
#include "job/particle.hpp"
#include "job/release.hpp"
#include "job/stored_grids.hpp"

namespace tidewright::job {

struct Timeline {
  double start = 0;
  double dt = 0;  // negative when tracing backward
  Step steps = 0;
  Step record_every = 1;

  double time_at(Step step) const { return start + step * dt; }
  // The first step at or after the time, in the order traced. Nothing, if that is outside the run.
  std::optional<Step> release_step(double time) const;
  void fields(auto& visit) {
    visit(1, start);
    visit(2, dt);
    visit(3, steps);
    visit(4, record_every);
  }
};

// The seeds that are never traced, since they begin outside the field. A map must not pass them off as clean
// air: see export/losses.hpp.
struct Outsiders {
  std::vector<std::uint64_t> counts;  // by member
  Step first_release = ~Step{0};
  bool is_past_the_levels = false;    // one is above the top, or below a bottom that is no ground
  std::optional<bool> may_be_within;  // if set, one was outside an earlier job's field, and this one is wider

  void fields(auto& visit) {
    visit(1, counts);
    visit(2, first_release);
    visit(3, is_past_the_levels);
    visit(4, may_be_within);
  }
};

struct Seeding {
  std::uint64_t count = 0;  // for each member
  std::uint64_t seed = 0;
  std::optional<bool> same_randoms;  // if set, every member draws the numbers of the first
  Region region{};
  bool listed = false;  // each particle has a row: of a seed file, an earlier job or a flux map
  std::optional<bool> rows_have_heights;  // if set, its z are metres above the ground
  // Particles leave over this period, by id: see release_times.hpp. Otherwise all leave at the start.
  std::optional<std::array<double, 2>> release;
  std::vector<std::string> columns;  // those of the seed file that give each particle a starting value
  std::optional<Span> height;        // as a Release has them
  Uniform uniform = Uniform::coordinates;
  // If there are any of these, they place all the particles: first an earlier job's, and then each release's.
  std::uint64_t continued = 0;
  std::vector<Release> releases;
  std::vector<std::string> earlier_sources;  // the names of the numbers that an earlier job's particles bring
  std::optional<Outsiders> outsiders;
  // The sides of the box that the particles fill, or zeros if they lie in clumps. For the plan, and not
  // stored.
  std::optional<field::Index> filled_cells;

  // The names of the numbers that particles have as their `source`: the earlier job's, then each new
  // release's.
  std::vector<std::string> sources() const;
  void fields(auto& visit) {
    visit(1, count);
    visit(2, seed);
    visit(3, region);
    visit(4, listed);
    visit(5, release);
    visit(6, columns);
    visit(7, height);
    visit(8, uniform);
    visit(9, continued);
    visit.short_list(10, releases);
    visit(11, earlier_sources);
    visit.long_list(12, releases);
    visit(13, outsiders);
    visit(14, rows_have_heights);
    visit(15, same_randoms);
  }
};

// One recorded variable. A record is its columns' values, in order and unpadded.
struct Column {
  enum class Type : std::uint8_t { f64, f32, i64, i32 };
  std::string name;
  Type type = Type::f64;
  std::string units;

  std::size_t bytes() const { return type == Type::f64 || type == Type::i64 ? 8 : 4; }
  double number_at(const std::byte* place) const {
    switch (type) {
      case Type::f32: return load<float>(place);
      case Type::i64: return static_cast<double>(load<std::int64_t>(place));
      case Type::i32: return load<std::int32_t>(place);
      default: return load<double>(place);
    }
  }
  void fields(auto& visit) {
    visit(1, name);
    visit(2, type);
    visit(3, units);
  }
};

struct Physics {
  using Parameter = std::variant<double, bool, std::string, std::vector<double>>;

  std::string builtin;                // "rk4", "midpoint", "euler" or "atmosphere"; empty for a user's file
  std::string path;                   // of the user's file, where it was submitted
  std::string source;                 // its text, for provenance
  Bytes library;                      // that file, compiled, if it is C++
  std::string program;                // or if it is Python: see physics/program/program.hpp
  bool converses = false;             // see physics/program/conversation.hpp; it is never stored or sent
  std::vector<std::string> keywords;  // the program's, to which a seed file may give starting values
  std::map<std::string, std::string> keyword_units;  // where known; it is never stored or sent
  std::vector<std::string> methods;  // see program::methods_in_doubt(); it is never stored or sent
  field::Decisions decisions;        // for `describe`; they are never stored or sent
  std::map<std::string, Parameter> parameters;
  std::uint32_t state_bytes = 0;  // a multiple of 8
  std::vector<Column> columns;
  std::vector<std::string> carried_columns;  // see physics/seeds/footprint_classes.hpp
  std::vector<std::string> placed_columns;   // those of them that follow a release's place
  Bytes trial;                   // one step of a user's physics, as the client took it: see physics/probe.hpp
  double step_seconds_max = 10;  // a step that takes more processor time than this is an endless loop

  // The path without the name that may follow a Python file's, as in "kernels.py:ageing".
  std::string file() const {
    const std::size_t at = path.rfind(".py:");
    return at == path.npos || path.find('/', at) != path.npos ? path : path.substr(0, at + 3);
  }

  void fields(auto& visit) {
    visit(1, builtin);
    visit(2, path);
    visit(3, source);
    visit(4, library);
    visit(5, parameters);
    visit(6, state_bytes);
    visit(7, columns);
    visit(9, step_seconds_max);
    visit(10, trial);
    visit(11, program);
    visit(12, keywords);
    visit(140, carried_columns);
    visit(141, placed_columns);
  }
};

// All that a cut needs to know of the field. The coordinator keeps no more.
struct BrickGrid {
  std::array<std::uint32_t, 3> counts{1, 1, 1};
  std::array<double, 3> crossing{1, 1, 1};  // how long a particle takes to cross a brick, in any one unit
  double settling_s = 0.1;                  // how long particles that are moved wait for their bricks
  field::Index tile{};                      // its cells, if the field is read from files

  bool has_owners() const { return tile[0] > 0 && tile[1] > 0 && tile[2] > 0; }

  std::uint32_t place_of(field::BrickIndex brick, int axis) const {
    return axis == 0   ? brick % counts[0]
           : axis == 1 ? brick / counts[0] % counts[1]
                       : brick / counts[0] / counts[1];
  }
  void fields(auto& visit) {
    visit(1, counts);
    visit(2, crossing);
    visit(3, settling_s);
    visit(100, tile);
  }
};

// How the work is cut up. It is fixed at submission, and no record depends on it.
// A job file's [tuning] may give any part; what is left at 0 is chosen to suit the cluster.
struct Plan {
  // Smaller pools differ more in speed and work. In larger ones, more nodes wait for the one that is in
  // trouble.
  static constexpr std::uint32_t usual_pool_nodes = 32;
  // A job gets nodes enough to be stepped in this time. To start and end it takes as long.
  static constexpr double narrow_job_s = 2;

  field::BrickShape bricks;
  std::uint32_t shard_size = 0;  // trajectories; a member's last shard may have fewer
  Step leg_steps = 0;
  std::uint32_t teams = 0;  // the most members that are traced at once
  BrickGrid grid;
  std::uint32_t sum_parts = 0;  // the sum shards of each member; none unless the job has grids
  // With grids: how many legs a member's particles may be spread over, and how many are recounted at once.
  std::uint32_t sum_legs = 0, recount_legs = 0;
  std::uint32_t recount_shards = 0;  // whose copies one node has room for at once, for all members together
  std::uint32_t round_legs = 0;      // unless 0, shards take turns, and stop after so many legs for the sums
  bool packs_slices = false;         // versions before 0.11.0 cannot read those
  std::uint32_t pool_nodes = 0;      // about how many nodes share members; 0 for the usual number
  std::uint32_t nodes = 0;           // on which it begins, if it is narrow; 0 for all

  void fields(auto& visit) {
    visit(1, bricks);
    visit(2, shard_size);
    visit(3, leg_steps);
    visit(4, teams);
    visit(5, grid);
    visit(6, sum_parts);
    visit(7, sum_legs);
    visit(8, recount_legs);
    visit(9, recount_shards);
    visit(10, packs_slices);
    visit(100, round_legs);
    visit(101, pool_nodes);
    visit(110, nodes);
  }
};

struct TrajectoryRange {
  Trajectory first = 0, end = 0;

  std::uint64_t size() const { return end - first; }
  void serialize(auto& archive) { archive(first, end); }
};

struct Job {
  std::string name;
  std::string engine;  // the version that checked it; another version must not trace it
  std::string text;    // the job file after --set, for provenance
  field::Description field;
  Timeline timeline;
  Seeding seeding;
  Physics physics;
  Plan plan;
  std::vector<Grid> grids;
  std::uint32_t copies = 2;   // of every chunk, before it is done: 2 or 3
  std::int32_t priority = 0;  // a higher one starts at once, and gets most of the threads' time
  bool overcommit = false;    // it is taken though its results cannot fit on the disks
  // The room that later jobs should leave for one copy of its results; 0 if that is too little to matter.
  std::uint64_t result_bytes = 0;
  std::vector<std::string> inputs;  // the local files that it names, beside its wind and physics
  bool has_unnamed_inputs = false;  // arrays or numbers, which may have come from any file

  std::uint64_t trajectories() const { return seeding.count * field.members; }
  // If seeding.listed. Members share a seed file's rows, but each continues its own particles.
  std::uint64_t seed_rows() const { return seeding.continued > 0 ? trajectories() : seeding.count; }
  std::uint32_t teams() const { return plan.teams > 0 ? std::min(plan.teams, field.members) : field.members; }
  std::uint64_t trajectories_at_once() const { return seeding.count * teams(); }
  std::uint32_t shards_at_once() const { return shards_per_member() * teams(); }
  std::size_t particle_bytes() const { return sizeof(ParticleHeader) + physics.state_bytes; }
  std::size_t record_bytes() const {
    std::size_t bytes = 0;
    for (const Column& column : physics.columns) bytes += column.bytes();
    return bytes;
  }
  // Of the snapshots that the run spans, in all members.
  std::uint64_t field_bytes() const;

  // A shard is a range of one member's trajectories.
  std::uint32_t shards_per_member() const { return divide_up(seeding.count, plan.shard_size); }
  std::uint32_t particle_shards() const { return shards_per_member() * field.members; }
  // After those come the sum shards. Each has a part of one member's cells of the grids, and no trajectories.
  std::uint32_t sum_shard(std::uint32_t member, std::uint32_t part) const {
    return particle_shards() + member * plan.sum_parts + part;
  }
  std::uint32_t shards() const { return sum_shard(field.members, 0); }
  std::uint32_t member_of_shard(std::uint32_t shard) const {
    return shard < particle_shards() ? shard / shards_per_member()
                                     : (shard - particle_shards()) / std::max(plan.sum_parts, 1U);
  }
  std::uint32_t shard_of(Trajectory trajectory) const {
    return trajectory / seeding.count * shards_per_member() + trajectory % seeding.count / plan.shard_size;
  }
  TrajectoryRange trajectories_of(std::uint32_t shard) const {
    if (shard >= particle_shards()) return {};
    const Trajectory base = member_of_shard(shard) * seeding.count;
    const std::uint64_t first = std::uint64_t{shard % shards_per_member()} * plan.shard_size;
    return {base + first, base + std::min(first + plan.shard_size, seeding.count)};
  }

  // Leg n takes the steps that begin in [leg_begin(n), leg_end(n)), and makes the records at their
  // ends and at the releases among them. A release at the very end of the run is in the last leg.
  std::uint32_t legs() const { return divide_up(timeline.steps, plan.leg_steps); }
  std::uint32_t leg_of(Step step) const { return std::min(step / plan.leg_steps, legs() - 1); }
  Step leg_begin(std::uint32_t leg) const { return leg * plan.leg_steps; }
  Step leg_end(std::uint32_t leg) const {
    return std::min<std::uint64_t>((leg + std::uint64_t{1}) * plan.leg_steps, timeline.steps);
  }

  void fields(auto& visit) {
    visit(1, name);
    visit(2, engine);
    visit(3, text);
    visit(4, field);
    visit(5, timeline);
    visit(6, seeding);
    visit(7, physics);
    visit(8, plan);
    StoredGrids stored = StoredGrids::of(grids);
    visit(9, stored.grids);
    visit(10, stored.even_cells);
    if (grids.empty() && !stored.grids.empty()) grids = std::move(stored).restored();  // they have been read
    visit(120, copies);
    visit(121, priority);
    visit(122, overcommit);
    visit(123, result_bytes);
    visit(124, inputs);
    visit(140, has_unnamed_inputs);
    visit.retired(141);
    visit.retired(142);
  }
};

using SharedJob = std::shared_ptr<const Job>;

class CarriedRows;

struct Submission {
  Job job;
  std::vector<Seed> seeds;  // a seed file's rows
  // Of the seeds' or an earlier job's variables, those that the physics is not declared to take up in their
  // units. They have the units as given, or none. physics::prepare() checks them.
  std::map<std::string, std::string> undeclared_units;
  std::shared_ptr<const CarriedRows> carried;  // that job's particles, member by member
  std::map<std::uint64_t, Emissions> drawn;    // by their release's first id

  // The rows of these trajectories; none unless seeding.listed. A release's particle has one that says
  // nothing, unless it was drawn.
  std::vector<Seed> rows_of(TrajectoryRange range) const;
};

}  // namespace tidewright::job
