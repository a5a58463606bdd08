// Calls one instance of a physics, under guard, and turns whatever goes wrong into an error that
// names the particle and the step. Now and then it makes a call twice, and compares the results.
#pragma once

#include "physics/bunch.hpp"
#include "physics/field_view.hpp"
#include "physics/library.hpp"
#include "physics/parameters.hpp"
#include "physics/record_writer.hpp"
#include "physics/turns.hpp"

namespace tidewright::physics {

// For one thread at a time. The job, its bricks and the library must outlive it.
class Runner {
 public:
  Runner(const job::Job& job, const field::Bricks& bricks, const Library& library, field::InstructionSet set);
  ~Runner();

  // The first thing to call, until it succeeds.
  Result<> construct();
  // Seeds the particle in lane 0, which is placed and has its release time.
  Result<> seed(Bunch& bunch);

  // Steps and records are for the brick and the snapshots in focus, until let_go().
  Result<> focus_on(field::BrickProvider& provider, std::uint32_t member, field::BrickIndex brick,
                    std::array<std::uint32_t, 2> snapshots);
  void expect(std::size_t particles) { sampler_.expect(particles); }
  bool has_strayed() const { return has_strayed_; }  // since then, into another brick
  Result<field::Sampler::Grounded> meet_ground(Bunch& bunch, field::LaneMask lanes);
  void let_go() { sampler_.let_go(); }
  // Always for the same Bunch.
  // Changes positions, States and `stopped`. Returns the lanes that met a fill value, which are as they were.
  Result<field::LaneMask> step(Bunch& bunch);
  // Returns a record for each of these lanes, from the first up. The view lasts until the next call.
  Result<ByteView> record(const Bunch& bunch, field::LaneMask lanes);
  void clear_padding(Bunch& bunch, int lane) const { entry_.clear_padding(bunch.state(lane)); }

  Error blame(const Bunch& bunch, int lane, std::string_view function, std::string_view what) const;

  // For a job that is being prepared.
  void set_patience(double part) { guard_.set_patience(patience_ = part); }
  void forgive_indices() { field_.forgive_indices(); }
  const std::vector<job::Column>& columns() const { return writer_.columns(); }
  const std::set<std::string>& parameters_asked() const { return parameters_.asked(); }

 private:
  struct Trouble {
    Complaint::Reason reason;
    bool endless = false;
  };
  // When to repeat a call: often at first, so that small jobs are checked too, and then rarely.
  class Schedule {
   public:
    bool is_due(int calls);

   private:
    int gap_ = 0, left_ = 0;
  };

  std::optional<Trouble> call(const int& progress, auto&& code);
  Error error_of(const Trouble& trouble, const Bunch& bunch, int lane, std::string_view function) const;
  std::optional<Trouble> try_step(Bunch& bunch, field::LaneMask& missing);
  void begin_step(Bunch& bunch) const;
  void consider_turns(Bunch& bunch);
  std::optional<Trouble> try_step_in_turns(Bunch& bunch, field::LaneMask& missing);
  Result<bool> step_alone(const Bunch& bunch, int lane);
  Result<field::LaneMask> step_each_alone(Bunch& bunch, const Trouble& together);
  Result<> check_step(Bunch& bunch, int lane, bool was_missing);
  bool same_outcome(Bunch& bunch, int lane);

  const job::Job& job_;
  const detail::Entry& entry_;
  const field::InstructionSet set_;
  const detail::Entry::Step step_;
  const bool trusted_;
  Guard guard_;
  Complaint complaint_;
  JobParameters parameters_;
  RecordWriter writer_;
  field::BrickProvider* provider_ = nullptr;
  field::BrickIndex brick_ = 0;
  bool has_strayed_ = false;
  field::Sampler sampler_;
  FieldView field_;
  PhysicsMemory memory_;
  void* physics_ = nullptr;  // once it is constructed

  bool may_begin_turns_;
  std::uint64_t steps_without_turns_ = 0;
  Turns::Instances instances_ = Turns::Instances::one_for_all;
  std::unique_ptr<Turns> turns_;

  Bunch before_;       // the outcomes as the step began
  Bunch alone_;        // one particle, for a call that is repeated
  int recording_ = 0;  // the lane; the watchdog reads it too
  Bytes first_records_;
  Schedule seed_checks_, step_checks_, record_checks_;
  unsigned steps_checked_ = 0;
  double patience_ = 1;
};

}  // namespace tidewright::physics
