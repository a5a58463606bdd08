// How a recount's copy carries its Correction. It makes no results, so its header needs no home, and holds
// there the number of steps of its leg after which it vanishes. Its sign is in the flags of
// ParticleHeader::recount.
#pragma once

#include "job/particle.hpp"
#include "job/summing.hpp"
#include "ledger/loose_ends.hpp"

namespace tidewright::ledger {

inline void carry(job::ParticleHeader& header, Correction correction, Step leg_begin) {
  static_assert(job::Recount::corrected_steps_max <= std::numeric_limits<NodeId>::max());
  header.home = static_cast<NodeId>(correction.until.value_or(leg_begin) - leg_begin);
  header.flags |= (correction.sign > 0 ? 1 : 2) * job::ParticleHeader::recount_unit;
}

inline bool is_correcting(job::ParticleView particle) {
  return (particle.flags() & job::ParticleHeader::recount) != 0;
}

// With which its steps count. An audit's do not.
inline int sign_of(job::ParticleView particle) {
  if ((particle.flags() & job::ParticleHeader::audit) != 0) return 0;
  return particle.flags() >= 2 * job::ParticleHeader::recount_unit ? -1 : 1;
}

// For one that is correcting.
inline Step last_step_of(job::ParticleView particle, Step leg_begin) {
  return particle.home() == 0 ? ~Step{0} : leg_begin + particle.home();
}

}  // namespace tidewright::ledger
