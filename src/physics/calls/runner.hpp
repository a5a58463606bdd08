// Calls one instance of a physics, and turns what it throws into an error that names the particle and the
// step. In a worker, it now and then makes a call twice, and compares the results.
#pragma once

#include "physics/calls/bunch.hpp"
#include "physics/calls/interleaver.hpp"
#include "physics/calls/parameters.hpp"
#include "physics/calls/record_writer.hpp"
#include "physics/view/field_view.hpp"

namespace tidewright::physics {

// How to redo a task in which a worker died.
struct Precautions {
  bool one_at_a_time = false;  // so that a batch's fault has a particle
  // The ids and steps that are known to sample a fill value, and are not to be taken. It needs one_at_a_time.
  std::vector<std::pair<std::uint64_t, Step>> missing;
  bool seeks_a_crash = false;  // of a batch; the job fails whether or not a particle explains it

  void serialize(auto& archive) { archive(one_at_a_time, missing, seeks_a_crash); }
};

// For one thread at a time. All that it is given must outlive it.
class Runner {
 public:
  // `of_worker` is for a user's physics. The engine's own is trusted.
  Runner(const job::Job& job, const field::Bricks& bricks, const detail::Entry& entry,
         field::InstructionSet set, Progress* of_worker = nullptr);
  ~Runner();

  // The first thing to call. Once it has succeeded, it does nothing.
  Result<> construct();
  // For a physics whose calls may overlap: see interleaver.hpp.
  void allow_turns();
  // Steps are repeated by this function. Where clang made the Entry's step, it is g++'s.
  void repeat_steps_with(detail::Entry::Step function) { step_alone_ = function; }
  // Seeds the particle in lane 0, which is placed and has its release time.
  Result<> seed(Bunch& bunch);
  bool seeds_with_field() const { return entry_.seeds_with_field; }  // then a brick must be in focus
  bool seeds_with_start() const { return entry_.seeds_with_start; }

  void use(const field::Bricks& bricks);  // from the next focus on
  // Steps and records are for the brick and the snapshots in focus, until let_go().
  Result<> focus_on(field::BrickProvider& provider, std::uint32_t member, field::BrickIndex brick,
                    std::array<std::uint32_t, 2> snapshots);
  void expect(std::size_t particles) { sampler_->expect(particles); }
  bool has_strayed() const { return has_strayed_; }  // since then, into another brick
  Result<field::Sampler::Grounded> meet_ground(Bunch& bunch, LaneMask lanes);
  LaneMask outside(const Bunch& bunch, const Vec& low, const Vec& high) {
    return sampler_->outside(bunch.size, bunch.position, low, high);
  }
  // For the engine's own reads of the field.
  Result<> read(const std::function<void(field::Sampler&)>& code);
  InstructionSet set() const { return set_; }
  field::AirLanes& air_lanes() { return field_.air_lanes(); }
  void let_go() { sampler_->let_go(); }
  // Changes positions, States and `stopped`. Returns the lanes that met a fill value, which are as they were.
  Result<LaneMask> step(Bunch& bunch);
  // Returns a record for each of these lanes, from the first up. The view lasts until the next call.
  Result<ByteView> record(const Bunch& bunch, LaneMask lanes);
  // Calls record() for the picked variables alone. Fails if a lane's record lacks one.
  Result<> pick(const Bunch& bunch, LaneMask lanes, std::span<detail::Pick> picks, bool with_position);
  std::size_t state_size() const { return entry_.state_size; }

  Error blame(const Bunch& bunch, int lane, Function function, std::string_view what) const;
  Error blame_position(const Bunch& bunch, int lane, Function function) const;  // which is not finite
  void take(Precautions precautions) { precautions_ = std::move(precautions); }

  // For a job that is being prepared.
  void forgive_indices() { field_.forgive_indices(); }
  const std::vector<job::Column>& columns() const { return writer_.columns(); }
  const std::set<std::string>& parameters_asked() const { return parameters_.asked(); }
  const std::vector<std::uint8_t>& values_taken() const { return values_taken_; }  // by Seeding::columns

 private:
  struct Trouble {
    Error error;  // if it is the physics' fault, the message is what it did
    bool is_the_physics = true;
  };
  // When to repeat a call: often at first, so that small jobs are checked too, and then rarely.
  class Schedule {
   public:
    bool is_due(int calls);

   private:
    int gap_ = 0, left_ = 0;
  };

  // The State that a repeated step has left, where it differs in bytes that may be padding.
  struct Twin {
    std::uint32_t member = 0;
    std::uint64_t id = 0;
    Step step = 0;  // the particle's next
    int steps_left = 0;
    Bytes state;
  };

  void announce(Function function, const Bunch& bunch, int lane);
  std::optional<Trouble> call(auto&& code);
  Error error_of(const Trouble& trouble, const Bunch& bunch) const;
  std::optional<Trouble> write_records(const Bunch& bunch, LaneMask lanes);
  std::optional<Trouble> try_step(Bunch& bunch, bool is_ahead = false);
  std::optional<Trouble> try_guarded_step(Bunch& bunch, detail::Entry::Step function);
  bool takes_turns(const Bunch& bunch) const;
  bool step_in_turns(Bunch& bunch);
  bool look_ahead(const Bunch& bunch);
  Result<bool> step_alone(const Bunch& bunch, int lane);
  Result<LaneMask> step_each_alone(Bunch& bunch);
  Result<LaneMask> step_together(Bunch& bunch, bool is_ahead);
  Result<> check_step(Bunch& bunch, int lane, int twin_steps = 0);
  bool differs_in_unknown_bytes(const Bunch& bunch, int lane) const;
  void keep_twin(const Bunch& bunch, int lane, int steps_left);
  std::optional<int> lane_of_twin(const Bunch& bunch) const;
  Result<> check_neighbours(Bunch& bunch, LaneMask missing);
  Result<> check_missing(const Bunch& bunch, LaneMask missing);
  bool same_outcome(const Bunch& bunch, int lane, const Bunch& other, int its_lane);
  bool same_record(const Bunch& bunch, int lane);

  const job::Job& job_;
  const detail::Entry& entry_;
  detail::Entry::Step step_alone_;
  const field::InstructionSet set_;
  const bool trusted_;
  Progress own_progress_{};
  Progress& progress_;
  Complaint complaint_;
  JobParameters parameters_;
  std::vector<std::uint8_t> values_taken_;
  RecordWriter writer_;
  field::BrickProvider* provider_ = nullptr;
  field::BrickIndex brick_ = 0;
  bool has_strayed_ = false;
  std::optional<field::Sampler> sampler_;  // always there, and always at one address
  FieldView field_;
  AlignedBytes memory_;
  void* physics_ = nullptr;  // once it is constructed
  Precautions precautions_;
  std::unique_ptr<Interleaver> interleaver_;

  Bunch before_;                       // the outcomes as the step began
  Bunch alone_;                        // one particle, for a call that is repeated
  Bunch reversed_;                     // for check_neighbours()
  std::vector<unsigned char> marked_;  // by Entry::mark
  alignas(64) Vecs ahead_{};           // for Entry::step_ahead,
  int steps_ahead_ = 0;                // which takes so many more steps before the physics is watched again
  Bytes first_records_;
  std::optional<Twin> twin_;
  Schedule seed_checks_, step_checks_, record_checks_, pick_checks_;
  unsigned steps_checked_ = 0;
};

}  // namespace tidewright::physics
