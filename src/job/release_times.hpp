// When each particle of a release leaves. journal/maps-and-releases.md has the reasons.
#pragma once

#include "job/job.hpp"

namespace tidewright::job {

// Both are counted in steps. Ties go towards the middle, so that they cancel.
Step nearest_step(const Timeline& timeline, double exact, double middle);

// The period is cut into `count` equal slices, and the nth particle leaves in the nth, at the nearest step.
// `phase` is the place within each slice of the first half. The second half mirrors it, which keeps the mean
// time in the period's middle. Of an odd count, the middle three keep it together. A period of no length
// waits for the next step, as a seed's time does.
Step release_step_in(const Timeline& timeline, Span period, std::uint64_t nth, std::uint64_t count,
                     double phase = 0.5);

// Gives the releases of an inventory such phases that their mass leaves evenly, and not in a few pulses.
// Their counts are known, and those that were given no mass still have none.
void stagger(std::span<Release> releases);

}  // namespace tidewright::job
