// Checks what a worker gave back against what it was given, so that no nonsense can reach the rest of a node.
// Positions, States and recorded values are the physics' own affair.
#pragma once

#include "physics/visits/visitor.hpp"

namespace tidewright::physics::worker {

class Inspection {
 public:
  explicit Inspection(const Stage& stage) : stage_(stage), job_(*stage.job) {}

  // Of all the task's sums so far, the last `count` are new.
  bool are_sums(const Task& task, std::span<const sums::Entry> entries, std::size_t count) const;
  // Whether they are the trajectories from `first` on, at their release, or else still to be seeded.
  bool are_seeds(Trajectory first, ByteView particles) const;
  std::uint64_t records_max(const Task& task) const;

  // A task's outcomes are sound only if all of these succeed, in this order and for all its particles. Each
  // takes any part, so that the caller can use that part while it is in the cache.
  void expect(std::size_t particles) { room_in(given_, particles); }
  void note_given(std::size_t number, const std::byte* particle) {  // its number among the task's
    constexpr std::size_t from = offsetof(job::ParticleHeader, trajectory);
    static_assert(offsetof(Given, next_record) + from == sizeof(job::ParticleHeader) &&
                  offsetof(Given, flags) + from == offsetof(job::ParticleHeader, flags));
    Given& given = given_[number];
    prefetch_after(given);
    given.next_record = job::ParticleView(particle).step();
    std::memcpy(&given, particle + from, offsetof(Given, next_record));
  }
  bool find_keys(std::span<const Records::Place> places, std::size_t particles, RecordKey* keys);
  // The steps that these particles of a visit took. Nothing, unless these could be their outcomes.
  std::optional<std::uint64_t> steps_of(const Visit& visit, std::size_t number, ByteView particles,
                                        std::span<const Destination> destinations) const;

 private:
  // All that is needed of a particle as it came. The particle itself will have left the cache.
  struct Given {
    Trajectory trajectory;
    Step step;
    NodeId home;
    job::Ending ending;
    std::uint8_t flags;
    Step next_record;  // the least step at which it may still be recorded
  };

  // They are used nearly in order, and each visit's wind pushes them out of the cache.
  [[gnu::always_inline]] static void prefetch_after(const Given& given) {
    __builtin_prefetch(&given + 64, 1);
  }

  const Stage& stage_;
  const job::Job& job_;
  std::vector<Given> given_;
};

}  // namespace tidewright::physics::worker
