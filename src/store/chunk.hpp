// A chunk: one shard's records for one leg, and those of its particles that are alive at the end.
// It is immutable, and but for its States, the same bytes whoever computes it. docs/storage.md gives the
// format.
#pragma once

#include <compare>

#include "base/shared_view.hpp"
#include "job/digest.hpp"
#include "job/job.hpp"
#include "job/track.hpp"

namespace tidewright::store {

struct ChunkKey {
  JobId job = 0;
  std::uint32_t shard = 0;
  std::uint32_t leg = 0;

  auto operator<=>(const ChunkKey&) const = default;
  void serialize(auto& archive) { archive(job, shard, leg); }
};

// A shard's totals from the start of the run to the end of a leg, so the last leg speaks for all.
struct Tally {
  job::Digest digest;  // of the records; or of a sum shard's slices, which is no part of the job's
  std::uint64_t steps = 0;
  std::uint64_t finished = 0;                              // trajectories that have ended
  std::array<std::uint32_t, job::ending_count> endings{};  // the same ones, by job::index_of their ending
  std::uint64_t bytes = 0;  // of the chunks. ChunkBuilder::seal adds the latest

  bool operator==(const Tally&) const = default;
  void serialize(auto& archive) { archive(digest, steps, finished, endings, bytes); }
};

// Of a shard's tally: it stands for all of the shard's results so far. Never 0.
std::uint64_t outcome_of(std::uint32_t shard, const Tally& tally);
// Whether a chunk that was begun from the outcome `before` may follow one that came to `outcome`.
// Up to 0.5.0 a chunk did not say where it began, and then `before` is 0.
inline bool follows(std::uint64_t before, std::uint64_t outcome) { return before == 0 || before == outcome; }

// The outcomes of a job's shards, as they were when it was done.
class Outcomes {
 public:
  static Bytes encode(std::span<const std::uint64_t> outcomes);
  Outcomes() = default;
  Outcomes(ByteView encoded, std::size_t shards);  // empty unless there is one for each

  bool empty() const { return values_.empty(); }
  std::uint64_t operator[](std::uint32_t shard) const { return values_[shard]; }
  // A job of over a million shards keeps only the lower half of each, so that its deed fits in a frame.
  static bool match(std::uint64_t kept, std::uint64_t outcome) {
    return kept == outcome || kept == static_cast<std::uint32_t>(outcome);
  }

 private:
  std::vector<std::uint64_t> values_;
};

// All that a home needs to begin the next leg.
struct Checkpoint {
  Tally tally;
  Bytes particles;  // those that have been released and have not ended, in order, with `home` set to no_node
};

// A chunk is cut into slices of whole trajectories, at the same places in every leg. Each has its own
// checksum, so one can be read and trusted without the others.
struct SliceFormat {
  std::uint32_t trajectories = 0;  // in each slice but perhaps the last
  std::uint32_t record_bytes = 0;
  std::uint32_t state_bytes = 0;

  // A sum shard's chunk has a format that no job has, and its `trajectories` count its slices.
  static SliceFormat of_sums() { return {.trajectories = 1, .state_bytes = ~0U}; }
  bool holds_sums() const { return state_bytes == of_sums().state_bytes; }
  static SliceFormat of(const job::Job& job);
};

// A chunk begins with this, as it lies in memory. Then come the slices' ends, the slices, the States of
// the living, and the outcome that the leg began from. The States lie apart because a reader has no use for
// them, and they may far outweigh the records.
struct ChunkHeader {
  static constexpr std::uint64_t signature = 0x326b6e7568437754;  // "TwChunk2"

  std::uint64_t magic = signature;
  std::uint64_t checksum = 0;     // of the rest of the header
  std::uint64_t fingerprint = 0;  // of the tally and the slices: it names the results
  ChunkKey key;
  Tally tally;
  Trajectory first = 0;
  std::uint32_t trajectories = 0;
  std::uint32_t bytes = 0;  // of the whole chunk
  std::uint32_t slices = 0;
  SliceFormat format;
  // Two runs may differ in bytes of a State that mean nothing, such as those of an empty std::optional.
  std::uint64_t states_checksum = 0;  // of all that follows the slices
};
static_assert(std::has_unique_object_representations_v<ChunkHeader>);

// A chunk is at most records * (record_bytes + 4) + particles * (particle_bytes + 16) + 4 KiB.
// It is smallest when legs end at records, and records begin with the position as three doubles.
class ChunkBuilder {
 public:
  // `particles` are those that took part in the leg, in order, as they left it. Of one that has ended only
  // the step and the ending count. They must outlive the builder.
  ChunkBuilder(const job::Job& job, ChunkKey key, ByteView particles, std::size_t records_expected = 0);
  // All of a trajectory's records, in order of step. Trajectories come in order too.
  void add(Trajectory trajectory, std::span<const Step> steps, ByteView values);
  // `before` is outcome_of() the tally at the start of the leg.
  SharedBytes seal(const Tally& tally, std::uint64_t before = 0) &&;

 private:
  void add_row(std::span<const Step> steps = {}, ByteView values = {});
  void write_row(std::span<const Step> steps, ByteView values);
  void put(ByteView bytes);
  void pack_slice();
  void end_slice();
  bool takes_part(std::uint32_t row) const;

  const bool packs_;
  ChunkHeader header_;
  ByteView particles_, rest_;  // the latter have no row yet
  Bytes chunk_, packed_;
  Bytes slice_;                              // room in which small pieces gather before they join the chunk
  std::size_t slice_bytes_ = 0;              // of that
  std::vector<std::uint32_t> offsets_;       // of the slices begun
  std::uint32_t rows_ = 0;                   // written or skipped
  std::uint8_t skipped_ = 0;                 // and not yet written
  std::optional<job::ParticleView> before_;  // of the slice's last row
  std::vector<Step> steps_before_;           // likewise
};

// A sum shard's chunk has no trajectories, and its slices hold these bytes. Null if it would be too large.
SharedBytes seal_sums(ChunkKey key, std::span<const Bytes> contents, const Tally& tally,
                      std::uint64_t before = 0);
// What a checked slice of such a chunk holds.
ByteView sums_in(ByteView slice);

// Everything below is safe on any bytes.

// The header at the front of `bytes`, if it is intact. It says nothing of what follows.
std::optional<ChunkHeader> read_header(ByteView bytes);
// The header, if `chunk` is exactly one chunk and every byte of it is intact.
std::optional<ChunkHeader> check_chunk(ByteView chunk);
// For a checked chunk: where each slice begins, and then where the last one ends.
std::vector<std::uint32_t> slice_offsets(ByteView chunk);
// For a checked chunk: the outcome that it was begun from, or 0.
std::uint64_t outcome_before(ByteView chunk);
// For a checked chunk: the same results, as those of another job.
Bytes with_job(ByteView chunk, JobId job);
bool check_slice(ChunkKey key, std::uint32_t number, ByteView slice);

// Checks a slice, and adds its records and endings to the tracks of all its trajectories.
// False if it is damaged, and then the tracks may hold any part of it.
bool read_slice(ChunkKey key, std::uint32_t number, ByteView slice, const SliceFormat& format,
                std::span<job::Track> tracks);
// One trajectory's part of a slice, where it lies.
struct SliceRow {
  std::uint32_t index = 0;  // in the slice
  job::Ending ending = job::Ending::not_yet;
  ByteView steps, values;
};
// Rows of packed slices lie in these.
using Rooms = std::vector<std::unique_ptr<std::byte[]>>;
// Appends the rows of a checked slice. False unless it is exactly `count` trajectories.
bool add_rows(ByteView slice, const SliceFormat& format, std::size_t count, std::vector<SliceRow>& rows,
              Rooms& rooms);
Result<Checkpoint> read_checkpoint(ByteView chunk);
// For two checked chunks under one key: the first particle and step at which they part, in words.
std::string describe_difference(ByteView one, ByteView other);

}  // namespace tidewright::store
