// The files in which a data folder keeps deeds, and notes of deleted jobs. docs/storage.md has the formats.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "store/paper.hpp"

namespace tidewright::store {

inline const std::string burials_name = "deleted.jobs";
constexpr std::size_t burial_bytes = 33;

// A note counts only under the seal that it was written with.
constexpr std::uint64_t burial_seal(ClusterId cluster, Opening opening) { return cluster ^ opening; }
// For deleted jobs, their Stamp::affirmed at that time. It is 0 unless a restore had confirmed the job.
using Affirmations = std::map<JobId, std::uint64_t>;
// Adds the jobs of `other`, and keeps the greater of each number.
void merge(Affirmations& notes, const Affirmations& other);
// The note of a job with a number in `ended` is followed by a line with that value.
Bytes burial_lines(const std::set<JobId>& jobs, std::uint64_t seal, const Affirmations& ended = {});
// Appended to the notes, these take back the earlier ones of those jobs.
Bytes pardon_lines(const std::set<JobId>& jobs, std::uint64_t seal);
// A line with one damaged byte still counts.
std::set<JobId> burials_in(ByteView bytes, std::uint64_t seal);
// Also raises `ended` to what the notes say.
std::set<JobId> burials_in(ByteView bytes, std::uint64_t seal, Affirmations& ended);

std::string deed_name(JobId job);
std::optional<JobId> deed_named_by(const std::string& name);

struct DeedFile {
  Deed deed;
  bool foreign = false;  // it has pages of another cluster
  std::optional<ClusterId> cluster;
};
// With no cluster, it takes that of the first intact page.
DeedFile deed_file_in(ByteView rest, JobId job, std::optional<ClusterId> cluster);
// What to append to a file that has `filed`, which then says what the file will have.
Bytes pages_to_add(Deed deed, Filed& filed, JobId job, ClusterId cluster);
void merge(Deed& deed, Deed part);

}  // namespace tidewright::store
