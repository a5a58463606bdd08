// Keeps a job's Seeding::outsiders: the seeds that it leaves out, and all that was outside in the jobs before
// it.
#pragma once

#include "job/buried.hpp"

namespace tidewright::job {

// With no `member`, all share the seed. It is `buried` if that is why it is left out.
void note_outsider(Job& job, const Seed& seed, std::optional<std::uint32_t> member = std::nullopt,
                   const Buried* buried = nullptr);

// What a job that goes on must know of the earlier one, beside its tracks.
struct Handover {
  Region extent{};  // of the earlier field. A mesh's x and y are 0, and so are levels that bound nothing
  std::uint64_t mesh = 0;     // its hash, if the field has one
  std::optional<Span> clear;  // of its walls in z, if those are open: see clear_of_the_walls()
  std::optional<Outsiders> outsiders;

  static Handover of(const Job& job);
  // One line, for an export's attribute. parse() gives nothing for any other text.
  std::string text() const;
  static std::optional<Handover> parse(const std::string& text);
};

// Notes a track that ended as left_domain. Whether it left by the top is asked of the earlier field too.
void note_departure(Job& job, const Seed& seed, std::uint32_t member, const std::optional<Handover>& handover,
                    double z_factor);

// Adds the earlier outsiders to the job's. It `has_departures` if an earlier track ended as left_domain, and
// those have been noted. `z_factor` turns the earlier z into this field's units.
void take_over(Job& job, const Handover& handover, bool has_departures, double z_factor);

}  // namespace tidewright::job
