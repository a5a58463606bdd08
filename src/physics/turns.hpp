// Gives the speed of a batch to a one-particle step() whose questions cannot be guessed (lookahead.hpp).
//
// Each lane has a stack of its own. Its step runs until it asks something of the field, and waits there
// while the others do the same. Then they are all answered at once, and go on (detail::Round).
//
// One step must not see what another has left half done, such as a scratch array. So turns are taken
// by a copy of the physics, for which all memory that outlives a step is read-only. A step that writes
// there crashes before it has changed anything. After that, or any other fault, the copy is dropped and
// the batch is stepped again in the ordinary way. So nothing here decides a result or whom to blame.
//
// What belongs to one lane may be written to. Each has its own thread-local variables. And if the step
// writes to the physics itself, a second copy can give each lane its own instance, as each thread has.
#pragma once

#include "physics/field_view.hpp"
#include "physics/lane_stacks.hpp"
#include "physics/library.hpp"

namespace tidewright::physics {

// get_ready() and step() run the user's code, and must be called under guard.
class Turns {
 public:
  // What they all work with. These must outlive it.
  struct Setting {
    Bunch& bunch;
    FieldView& field;
    field::Sampler& sampler;
    Complaint& complaint;
    const Parameters& parameters;
    double dt;
    field::InstructionSet set;
  };

  enum class Instances { one_for_all, one_for_each_lane };

  // Null, if the physics cannot be loaded once more, or there is no room.
  static std::unique_ptr<Turns> open(const job::Physics& physics, const Setting& setting,
                                     Instances instances);
  Turns(std::unique_ptr<Library> copy, std::unique_ptr<FencedMemory> stacks, const Setting& setting,
        Instances instances);

  // Constructs the physics, and lets it step `sample` so that its static variables are initialised, unless
  // it has thread-local ones.
  // Says whether its memory could then be made read-only, and whether any more instances would be quick to
  // make.
  bool get_ready(Bunch& sample);
  // Steps the bunch, and returns the lanes that met a fill value. After nothing, or a fault, the bunch
  // is in disorder and this must be destroyed.
  std::optional<field::LaneMask> step();
  // For the engine's code that a step has called, before it does much.
  void probe_stack() const {
    if (is_under_way_) LaneStacks::probe();
  }

 private:
  bool place_thread_locals();
  bool retire_first_thread_locals();
  void* instance_for(std::size_t lane);
  [[noreturn]] void serve(std::size_t lane);
  std::uint32_t answer();

  const std::unique_ptr<Library> copy_;
  const Setting setting_;
  const detail::Entry::Step step_;
  // No destructor is run: all that they have goes with the copy.
  PhysicsMemory physics_;
  std::optional<PhysicsMemory> lanes_physics_;
  std::optional<FencedMemory> thread_locals_, lanes_thread_locals_;
  LaneStacks stacks_;
  bool is_under_way_ = false, has_failed_ = false;
  field::LaneMask missing_ = 0;
};

}  // namespace tidewright::physics
