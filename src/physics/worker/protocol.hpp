// What a worker and its owner say to each other. They take turns: the owner asks, and the worker answers.
// Messages and particles lie in shared memory. The socket only wakes the other side, and passes files.
#pragma once

#include <variant>

#include "physics/probe.hpp"
#include "physics/visits/outcomes.hpp"

namespace tidewright::physics::worker {

// A worker is this same program, started with this as its only argument.
constexpr std::string_view command = "physics-worker";

// The descriptors that it starts with. Its standard output and error are one pipe.
enum File : int { socket_file = 3, desk_file, library_file, files_end };

// The owner trusts nothing here: it copies what it needs, and then checks the copy.
struct Desk {
  static constexpr std::size_t particle_bytes_max = 4 * MiB;

  Progress progress;
  alignas(64) std::array<std::byte, 16 * MiB> message;  // pages take room only once they are used
  std::array<std::byte, particle_bytes_max> particles;
  std::array<Destination, particle_bytes_max / sizeof(job::ParticleHeader)> destinations;
  std::array<Records::Place, 1 << 16> record_places;
  std::array<std::byte, MiB> record_values;
};

// Where a brick's values lie.
struct Location {
  std::uint64_t region = 0, offset = 0;

  void serialize(auto& archive) { archive(region, offset); }
};

// During a request, a worker may borrow this many bricks at once besides those of its visits.
inline std::uint32_t loans_max(std::size_t brick_bytes) {
  return std::clamp<std::size_t>(8 * MiB / brick_bytes, 10, 256);
}

// The owner's messages. Each of the first five is answered at last by a Done or a Failed.

struct Start {
  job::Job job;
  Manner manner;
  std::int32_t owner = 0;                    // its process
  std::optional<std::uint64_t> grid_tables;  // the region that holds them, which is never unmapped
  bool may_take_turns = false;
  void serialize(auto& archive) { archive(job, manner, owner, grid_tables, may_take_turns); }
};
struct Seed {  // their places are on the desk
  job::TrajectoryRange range;
  std::vector<job::Seed> rows;
  SeedingTurn turn;
  void serialize(auto& archive) { archive(range, rows, turn); }
};
struct Advance {
  struct Visit {
    std::uint32_t window = 0;
    field::BrickIndex brick = 0;
    std::uint32_t particles = 0;  // on the desk, after those of the visits before
    bool may_linger = false;
    Step until = ~Step{0};
    std::array<Location, 2> bricks;  // as Windows::snapshots()
    void serialize(auto& archive) { archive(window, brick, particles, may_linger, until, bricks); }
  };
  std::uint32_t member = 0;
  std::int64_t visit_ns_max = 0;
  std::vector<Visit> visits;
  Precautions precautions;
  void serialize(auto& archive) { archive(member, visit_ns_max, visits, precautions); }
};
struct ProbeRecord {
  Trajectory trajectory = 0;
  std::optional<job::Seed> row;
  std::optional<OtherParticle> in_place_of;
  void serialize(auto& archive) { archive(trajectory, row, in_place_of); }
};
struct ProbeStep {
  std::optional<job::Seed> row;
  void serialize(auto& archive) { archive(row); }
};
// To a Borrow, or with no meaning, to a TakeRecords.
struct Reply {
  Location brick;
  void serialize(auto& archive) { archive(brick); }
};
using Request = std::variant<Start, Seed, Advance, ProbeRecord, ProbeStep, Reply>;

// The worker's messages.

struct Done {
  std::vector<Visited> visited;
  std::uint32_t records = 0;  // the last of them, on the desk
  Bytes findings;             // encoded, so that a node never decodes any
  std::uint64_t hash = 0;
  Bytes sums;  // the last of them, as sums::Entry
  void serialize(auto& archive) {
    auto visits = static_cast<std::uint8_t>(visited.size());  // so that no answer can claim millions
    archive(visits, records, findings, hash, sums);
    visited.resize(visits);
    for (Visited& each : visited) archive(each);
  }
};
struct Failed {
  std::string message;
  bool is_the_machines = false;  // fault, and not the physics'
  void serialize(auto& archive) { archive(message, is_the_machines); }
};
struct Borrow {
  field::BrickKey key;
  std::uint32_t loan = 0;  // the brick that had this number is given back
  void serialize(auto& archive) { archive(key, loan); }
};
struct TakeRecords {
  std::uint32_t count = 0;
  bool are_sums = false;  // then they are sums::Entry, where the records' values would be
  void serialize(auto& archive) { archive(count, are_sums); }
};
using Answer = std::variant<Done, Failed, Borrow, TakeRecords>;
constexpr std::size_t answer_bytes_max = sizeof(Desk::record_values) + 64 * KiB;

// One packet on the socket.
struct Notice {
  enum class Kind : std::uint64_t {
    message,  // of `bytes`, on the desk
    map,      // a region of `bytes`, whose file comes with the packet
    unmap
  };
  Kind kind = Kind::message;
  std::uint64_t bytes = 0, region = 0;
};

// It never waits. False if the other side has gone.
bool send_notice(int socket, const Notice& notice, int file = -1);
// Nothing, if the other side has gone or the packet is no notice. With no `file`, any that came is dropped.
std::optional<Notice> receive_notice(int socket, int* file = nullptr);

}  // namespace tidewright::physics::worker
