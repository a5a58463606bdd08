#include "store/chunk.hpp"

#include <fmt/format.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/arithmetic.hpp"
#include "base/delta_packing.hpp"
#include "job/plan.hpp"

namespace tidewright::store {
namespace {

constexpr std::size_t slice_bytes_wanted = 8 * KiB;
// How well a chunk packs is foreseen from this much of it, so that it is seldom copied to grow or shrink.
constexpr std::size_t sampled_bytes = 96 * KiB;
constexpr std::size_t checksum_bytes = sizeof(std::uint64_t);
constexpr std::size_t position_bytes = sizeof(field::Vec);

// The bits of the byte that begins each trajectory in a slice.
constexpr std::uint8_t new_shape = 1;          // a Shape and its steps follow; else the last ones hold
constexpr std::uint8_t position_recorded = 2;  // the position is how the last record begins
constexpr std::uint8_t skipped = 128;          // the other bits count trajectories with no part in the leg

// A packed slice has this for its first tag, as no other can: it skips nothing. Then come its rows and one
// spare byte, as DeltaPacker gives them.
struct [[gnu::packed]] PackedHead {
  std::uint8_t tag = skipped;
  std::uint32_t unpacked_bytes = 0;
};
constexpr std::size_t packed_slice_bytes_min = 256;

// What most trajectories have in common with their neighbours, along with the steps of their records.
struct [[gnu::packed]] Shape {
  Step step = 0;
  std::uint32_t records = 0;
  job::Ending ending = job::Ending::not_yet;

  bool operator==(const Shape&) const = default;
};

// A chunk ends with this. Records of two runs that differed can then never be taken for one run's.
struct Link {
  static constexpr std::uint64_t signature = 0x3172657466417754;  // "TwAfter1"

  std::uint64_t magic = signature;
  std::uint64_t before = 0;
};

// One trajectory's part of a slice.
struct Row {
  Shape shape;
  ByteView steps, values, position;  // the last only if it is alive
  std::uint32_t index = 0;           // in the slice, or in the chunk

  bool is_alive() const { return shape.ending == job::Ending::not_yet; }
};

bool same(ByteView one, ByteView other) {
  return one.size() == other.size() &&
         (one.empty() || std::memcmp(one.data(), other.data(), one.size()) == 0);
}

std::uint64_t hash(ByteView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::uint64_t header_checksum(const ChunkHeader& header) {
  return hash(bytes_of(header).subspan(offsetof(ChunkHeader, fingerprint)), 0);
}

// It covers where the slice belongs, so the right bytes in the wrong place fail too.
std::uint64_t slice_checksum(ChunkKey key, std::uint32_t number, ByteView slice) {
  return hash(bytes_of(key), hash(slice.subspan(checksum_bytes), 0) + number);
}

std::size_t front_bytes(const ChunkHeader& header) {
  return sizeof header + std::size_t{header.slices} * sizeof(std::uint32_t);
}

std::uint64_t fingerprint(const ChunkHeader& header, ByteView chunk, std::span<const std::uint32_t> offsets) {
  std::uint64_t sum = hash(std::as_bytes(offsets), hash(bytes_of(header.tally), 0));
  for (std::uint32_t i = 0; i < header.slices; ++i)
    sum = hash(chunk.subspan(offsets[i], checksum_bytes), sum);
  return sum;
}

// A slice's rows, where they lie or in a new room. Empty if they cannot be unpacked.
ByteView rows_of(ByteView slice, Rooms& rooms) {
  const ByteView rows = slice.subspan(checksum_bytes);
  if (rows.size() < sizeof(PackedHead) || rows[0] != std::byte{skipped}) return rows;
  const ByteView packed = rows.subspan(sizeof(PackedHead));
  const std::size_t bytes = load<PackedHead>(rows.data()).unpacked_bytes;
  if (bytes == 0 || bytes > std::min<std::size_t>(unpacked_bytes_max(packed), job::chunk_bytes_max))
    return {};
  const std::span room(rooms.emplace_back(std::make_unique_for_overwrite<std::byte[]>(bytes)).get(), bytes);
  return unpack_deltas(packed, room) ? ByteView(room).first(bytes - 1) : ByteView();
}

// False unless `rest` is exactly `count` trajectories.
bool read_rows(ByteView rest, const SliceFormat& format, std::size_t count, auto&& visit) {
  const auto take = [&rest](ByteView& into, std::uint64_t size) {
    if (size > rest.size()) return false;
    into = rest.first(size);
    rest = rest.subspan(size);
    return true;
  };
  Row row;
  for (std::size_t i = 0; i < count; ++i) {
    ByteView part;
    if (!take(part, 1)) return false;
    const auto tag = load<std::uint8_t>(part.data());
    if (tag & skipped) {
      const std::size_t run = tag - skipped;
      if (run == 0 || run > count - i) return false;
      i += run - 1;
      continue;
    }
    if (tag & new_shape) {
      if (!take(part, sizeof(Shape))) return false;
      row.shape = load<Shape>(part.data());
      if (row.shape.ending > job::Ending::missing_data) return false;
      if (!take(row.steps, std::uint64_t{row.shape.records} * sizeof(Step))) return false;
    }
    if (!take(row.values, std::uint64_t{row.shape.records} * format.record_bytes)) return false;
    if (tag & position_recorded) {
      if (row.shape.records == 0 || format.record_bytes < position_bytes) return false;
      row.position = row.values.last(format.record_bytes).first(position_bytes);
    } else if (!take(row.position, row.is_alive() ? position_bytes : 0)) {
      return false;
    }
    row.index = static_cast<std::uint32_t>(i);
    visit(row);
  }
  return rest.empty();
}

// Every row of a checked chunk, or nothing if they are malformed.
std::optional<std::vector<Row>> all_rows(ByteView chunk, Rooms& rooms) {
  const auto header = load<ChunkHeader>(chunk.data());
  const std::vector<std::uint32_t> offsets = slice_offsets(chunk);
  std::vector<Row> rows;
  if (header.format.holds_sums()) return rows;
  for (std::uint32_t i = 0; i < header.slices; ++i) {
    const std::uint32_t first = i * header.format.trajectories;
    const std::size_t count = std::min(header.format.trajectories, header.trajectories - first);
    if (!read_rows(rows_of(chunk.subspan(offsets[i], offsets[i + 1] - offsets[i]), rooms), header.format,
                   count, [&](const Row& row) { rows.emplace_back(row).index += first; }))
      return std::nullopt;
  }
  const std::uint64_t alive = std::ranges::count_if(rows, &Row::is_alive);
  const std::size_t link_bytes = outcome_before(chunk) == 0 ? 0 : sizeof(Link);
  if (chunk.size() - offsets.back() != alive * header.format.state_bytes + link_bytes) return std::nullopt;
  return rows;
}

// Neighbouring rows of one shape are packed as items: the records, the position, and the byte that follows.
class RowPacker {
 public:
  RowPacker(DeltaPacker& packer, std::size_t record_bytes) : packer_(packer), record_bytes_(record_bytes) {}

  void add(const Row& row) {
    const bool has_position = row.position.data() == row.values.data() + row.values.size();
    const std::size_t stride = row.values.size() + (has_position ? row.position.size() : 0) + 1;
    if (stride != stride_ || row.values.size() != first_.size() ||
        row.values.data() != first_.data() + count_ * stride) {
      flush();
      first_ = row.values;
      stride_ = stride;
    }
    ++count_;
  }
  // The first item is not packed, so a few long rows are better taken one by one.
  void flush() {
    const std::size_t count = std::exchange(count_, 0), records = first_.size() / record_bytes_;
    if (count >= 4 + records / 3)
      return packer_.pack({first_.data(), count * stride_}, stride_, {records, record_bytes_});
    for (std::size_t i = 0; i < count; ++i)
      packer_.pack({first_.data() + i * stride_, first_.size()}, record_bytes_);
  }

 private:
  DeltaPacker& packer_;
  std::size_t record_bytes_, stride_ = 0, count_ = 0;
  ByteView first_;  // its values
};

std::uint64_t slices_for(std::uint64_t trajectories, const SliceFormat& format) {
  return divide_up(trajectories, format.trajectories);
}

std::size_t outcome_bytes(std::size_t shards) { return shards <= 1 << 20 ? 8 : 4; }

// Fills in the front of the chunk.
SharedBytes finished(ChunkHeader header, Bytes chunk, std::span<const std::uint32_t> offsets,
                     const Tally& tally, std::uint64_t before) {
  if (before != 0) append(chunk, bytes_of(Link{.before = before}));
  header.tally = tally;
  header.tally.bytes += chunk.size();
  header.bytes = static_cast<std::uint32_t>(chunk.size());
  header.fingerprint = fingerprint(header, chunk, offsets);
  header.states_checksum = hash(ByteView(chunk).subspan(offsets.back()), 0);
  header.checksum = header_checksum(header);
  std::memcpy(chunk.data(), &header, sizeof header);
  std::memcpy(chunk.data() + sizeof header, offsets.data() + 1, header.slices * sizeof(std::uint32_t));
  if (chunk.capacity() > chunk.size() + chunk.size() / 2) chunk.shrink_to_fit();
  return std::make_shared<const Bytes>(std::move(chunk));
}

}  // namespace

SliceFormat SliceFormat::of(const job::Job& job) {
  const std::size_t records = std::min(job.plan.leg_steps, job.timeline.steps) / job.timeline.record_every;
  const std::size_t row_bytes = records * job.record_bytes() + position_bytes;
  return {
      .trajectories = static_cast<std::uint32_t>(std::max<std::size_t>(1, slice_bytes_wanted / row_bytes)),
      .record_bytes = static_cast<std::uint32_t>(job.record_bytes()),
      .state_bytes = job.physics.state_bytes};
}

ChunkBuilder::ChunkBuilder(const job::Job& job, ChunkKey key, ByteView particles,
                           std::size_t records_expected)
    : packs_(job.plan.packs_slices), particles_(particles), rest_(particles) {
  const job::TrajectoryRange range = job.trajectories_of(key.shard);
  TW_CHECK(particles.size() % job.particle_bytes() == 0);
  header_.key = key;
  header_.first = range.first;
  header_.trajectories = static_cast<std::uint32_t>(range.size());
  header_.format = SliceFormat::of(job);
  header_.slices = static_cast<std::uint32_t>(slices_for(range.size(), header_.format));

  const std::size_t unpacked_bytes = records_expected * job.record_bytes() + particles.size() + sizeof(Link);
  chunk_.reserve(front_bytes(header_) + std::min(unpacked_bytes, sampled_bytes));
  chunk_.resize(front_bytes(header_));
  offsets_.push_back(static_cast<std::uint32_t>(chunk_.size()));
}

bool ChunkBuilder::takes_part(std::uint32_t row) const {
  return !rest_.empty() &&
         load<Trajectory>(&rest_[offsetof(job::ParticleHeader, trajectory)]) == header_.first + row;
}

void ChunkBuilder::add(Trajectory trajectory, std::span<const Step> steps, ByteView values) {
  if (steps.empty() && values.empty()) return;  // its row, if any, is added on the way to the next
  const std::uint64_t row = trajectory - header_.first;
  TW_CHECK(row < header_.trajectories && row >= rows_ &&
           values.size() == steps.size() * header_.format.record_bytes);
  while (rows_ < row) add_row();
  add_row(steps, values);
}

inline void ChunkBuilder::put(ByteView bytes) {
  if (slice_.size() - slice_bytes_ < bytes.size()) slice_.resize(2 * (slice_bytes_ + bytes.size()));
  copy_small(bytes, slice_.data() + std::exchange(slice_bytes_, slice_bytes_ + bytes.size()));
}

// If the next trajectory takes no part, it passes over all such that one tag can count.
void ChunkBuilder::add_row(std::span<const Step> steps, ByteView values) {
  if (slice_bytes_ == 0) put(bytes_of(std::uint64_t{0}));  // for the checksum
  const bool has_row = takes_part(rows_);
  TW_CHECK(has_row || steps.empty());
  const auto slice_end =
      std::min<std::uint64_t>(offsets_.size() * header_.format.trajectories, header_.trajectories);
  if (has_row) {
    ++rows_;
  } else {
    const std::uint64_t next =
        rest_.empty() ? slice_end
                      : load<Trajectory>(&rest_[offsetof(job::ParticleHeader, trajectory)]) - header_.first;
    const std::uint64_t run =
        std::min({next - rows_, slice_end - rows_, std::uint64_t{skipped} - 1 - skipped_});
    skipped_ += run;
    rows_ += run;
  }
  const bool ends_slice = rows_ == slice_end;
  if (skipped_ > 0 && (has_row || ends_slice || skipped_ == skipped - 1))
    put(bytes_of(std::byte(skipped | std::exchange(skipped_, 0))));
  if (has_row) write_row(steps, values);
  if (ends_slice) end_slice();
}

void ChunkBuilder::write_row(std::span<const Step> steps, ByteView values) {
  const std::size_t record_bytes = header_.format.record_bytes;
  const job::ParticleView particle(rest_.data());
  const ByteView position = rest_.subspan(offsetof(job::ParticleHeader, position), position_bytes);
  const bool is_alive = particle.ending() == job::Ending::not_yet;
  std::uint8_t tag = 0;
  if (!before_ || before_->step() != particle.step() || before_->ending() != particle.ending() ||
      !same(std::as_bytes(std::span(steps_before_)), std::as_bytes(steps)))
    tag |= new_shape;
  if (is_alive && !steps.empty() && record_bytes >= position_bytes &&
      std::memcmp(values.last(record_bytes).data(), position.data(), position_bytes) == 0)
    tag |= position_recorded;

  put(bytes_of(tag));
  if (tag & new_shape) {
    TW_CHECK(std::ranges::adjacent_find(steps, std::greater_equal()) == steps.end());
    steps_before_.assign(steps.begin(), steps.end());
    put(bytes_of(Shape{particle.step(), static_cast<std::uint32_t>(steps.size()), particle.ending()}));
    put(std::as_bytes(steps));
  }
  put(values);
  if (is_alive && !(tag & position_recorded)) put(position);
  before_ = particle;
  rest_ = rest_.subspan(sizeof(job::ParticleHeader) + header_.format.state_bytes);
}

// While it is still in the processor's cache. One that would hardly shrink stays as it is.
void ChunkBuilder::pack_slice() {
  put(bytes_of(std::byte{0}));
  const ByteView whole = ByteView(slice_).first(slice_bytes_--).subspan(checksum_bytes);
  packed_.resize(slice_.size());
  DeltaPacker packer(whole, packed_.data());
  RowPacker rows(packer, header_.format.record_bytes);
  const std::size_t count = rows_ - (offsets_.size() - 1) * header_.format.trajectories;
  TW_CHECK(read_rows(whole.first(whole.size() - 1), header_.format, count,
                     [&](const Row& row) { rows.add(row); }));
  rows.flush();
  const std::optional<ByteView> packed = packer.finish();
  if (!packed) return;
  slice_bytes_ = checksum_bytes;
  put(bytes_of(PackedHead{.unpacked_bytes = static_cast<std::uint32_t>(whole.size())}));
  put(*packed);
}

void ChunkBuilder::end_slice() {
  if (packs_ && header_.format.record_bytes > 0 && slice_bytes_ >= packed_slice_bytes_min) pack_slice();
  const ByteView slice(slice_.data(), std::exchange(slice_bytes_, 0));
  const std::uint64_t checksum =
      slice_checksum(header_.key, static_cast<std::uint32_t>(offsets_.size() - 1), slice);
  std::memcpy(slice_.data(), &checksum, sizeof checksum);
  if (const std::size_t bytes = chunk_.size() + slice.size(); bytes > chunk_.capacity()) {
    const std::size_t front = front_bytes(header_),
                      particle_bytes = sizeof(job::ParticleHeader) + header_.format.state_bytes;
    const std::size_t all = particles_.size() / particle_bytes, done = all - rest_.size() / particle_bytes;
    const std::size_t foreseen = std::min((bytes - front) * all / std::max<std::size_t>(done, 1), 64 * bytes);
    chunk_.reserve(std::max(front + foreseen, bytes) / 8 * 9 + all * header_.format.state_bytes + KiB);
  }
  append(chunk_, slice);
  offsets_.push_back(static_cast<std::uint32_t>(chunk_.size()));
  before_.reset();
}

SharedBytes ChunkBuilder::seal(const Tally& tally, std::uint64_t before) && {
  while (rows_ < header_.trajectories) add_row();
  TW_CHECK(rest_.empty());
  const std::size_t particle_bytes = sizeof(job::ParticleHeader) + header_.format.state_bytes;
  for (ByteView rest = particles_; !rest.empty(); rest = rest.subspan(particle_bytes)) {
    if (job::ParticleView(rest.data()).ending() == job::Ending::not_yet)
      put(rest.first(particle_bytes).last(header_.format.state_bytes));
    if (slice_bytes_ >= slice_bytes_wanted || rest.size() == particle_bytes)
      append(chunk_, {slice_.data(), std::exchange(slice_bytes_, 0)});
  }
  TW_CHECK(chunk_.size() + sizeof(Link) <= job::chunk_bytes_max);

  return finished(header_, std::move(chunk_), offsets_, tally, before);
}

std::uint64_t outcome_of(std::uint32_t shard, const Tally& tally) {
  return std::max<std::uint64_t>(hash(bytes_of(tally), shard), 1);
}

Bytes Outcomes::encode(std::span<const std::uint64_t> outcomes) {
  Bytes bytes;
  for (const std::uint64_t& outcome : outcomes)
    append(bytes, bytes_of(outcome).first(outcome_bytes(outcomes.size())));
  return bytes;
}

Outcomes::Outcomes(ByteView encoded, std::size_t shards) {
  const std::size_t each = outcome_bytes(shards);
  if (encoded.size() != shards * each) return;
  values_.resize(shards);
  for (std::size_t shard = 0; shard < shards; ++shard)
    std::memcpy(&values_[shard], &encoded[shard * each], each);
}

SharedBytes seal_sums(ChunkKey key, std::span<const Bytes> contents, const Tally& tally,
                      std::uint64_t before) {
  const auto slices = static_cast<std::uint32_t>(contents.size());
  const ChunkHeader header{
      .key = key, .trajectories = slices, .slices = slices, .format = SliceFormat::of_sums()};
  Bytes chunk(front_bytes(header));
  std::vector<std::uint32_t> offsets{static_cast<std::uint32_t>(chunk.size())};
  for (std::uint32_t number = 0; number < slices; ++number) {
    if (chunk.size() + checksum_bytes + contents[number].size() + sizeof(Link) > job::chunk_bytes_max)
      return nullptr;
    chunk.resize(chunk.size() + checksum_bytes);
    append(chunk, contents[number]);
    const std::uint64_t checksum = slice_checksum(key, number, ByteView(chunk).subspan(offsets.back()));
    std::memcpy(&chunk[offsets.back()], &checksum, sizeof checksum);
    offsets.push_back(static_cast<std::uint32_t>(chunk.size()));
  }
  return finished(header, std::move(chunk), offsets, tally, before);
}

ByteView sums_in(ByteView slice) { return slice.subspan(checksum_bytes); }

std::optional<ChunkHeader> read_header(ByteView bytes) {
  if (bytes.size() < sizeof(ChunkHeader)) return std::nullopt;
  const auto header = load<ChunkHeader>(bytes.data());
  if (header.magic != ChunkHeader::signature || header.checksum != header_checksum(header))
    return std::nullopt;
  if (header.format.trajectories == 0 || header.slices != slices_for(header.trajectories, header.format) ||
      header.bytes > job::chunk_bytes_max || header.bytes < front_bytes(header)) {
    return std::nullopt;
  }
  return header;
}

std::optional<ChunkHeader> check_chunk(ByteView chunk) {
  const std::optional<ChunkHeader> header = read_header(chunk);
  if (!header || header->bytes != chunk.size()) return std::nullopt;
  const std::vector<std::uint32_t> offsets = slice_offsets(chunk);
  if (!std::ranges::is_sorted(offsets) || offsets.back() > chunk.size()) return std::nullopt;
  for (std::uint32_t i = 0; i < header->slices; ++i) {
    if (!check_slice(header->key, i, chunk.subspan(offsets[i], offsets[i + 1] - offsets[i])))
      return std::nullopt;
  }
  if (header->fingerprint != fingerprint(*header, chunk, offsets)) return std::nullopt;
  if (header->states_checksum != hash(chunk.subspan(offsets.back()), 0)) return std::nullopt;
  return header;
}

std::vector<std::uint32_t> slice_offsets(ByteView chunk) {
  const auto header = load<ChunkHeader>(chunk.data());
  std::vector<std::uint32_t> offsets(header.slices + 1);
  offsets[0] = static_cast<std::uint32_t>(front_bytes(header));
  std::memcpy(offsets.data() + 1, chunk.data() + sizeof header, header.slices * sizeof(std::uint32_t));
  return offsets;
}

std::uint64_t outcome_before(ByteView chunk) {
  if (chunk.size() - slice_offsets(chunk).back() < sizeof(Link)) return 0;
  const auto link = load<Link>(chunk.last(sizeof(Link)).data());
  return link.magic == Link::signature ? link.before : 0;
}

Bytes with_job(ByteView chunk, JobId job) {
  auto header = load<ChunkHeader>(chunk.data());
  header.key.job = job;
  Bytes copy(chunk.begin(), chunk.end());
  const std::vector<std::uint32_t> offsets = slice_offsets(chunk);
  for (std::uint32_t i = 0; i < header.slices; ++i) {
    const std::uint64_t checksum =
        slice_checksum(header.key, i, chunk.subspan(offsets[i], offsets[i + 1] - offsets[i]));
    std::memcpy(&copy[offsets[i]], &checksum, sizeof checksum);
  }
  header.fingerprint = fingerprint(header, copy, offsets);
  header.checksum = header_checksum(header);
  std::memcpy(copy.data(), &header, sizeof header);
  return copy;
}

bool check_slice(ChunkKey key, std::uint32_t number, ByteView slice) {
  return slice.size() >= checksum_bytes &&
         load<std::uint64_t>(slice.data()) == slice_checksum(key, number, slice);
}

bool read_slice(ChunkKey key, std::uint32_t number, ByteView slice, const SliceFormat& format,
                std::span<job::Track> tracks) {
  Rooms rooms;
  return check_slice(key, number, slice) &&
         read_rows(rows_of(slice, rooms), format, tracks.size(), [&](const Row& row) {
           job::Track& track = tracks[row.index];
           track.ending = row.shape.ending;
           for (std::size_t at = 0; at < row.steps.size(); at += sizeof(Step)) {
             track.steps.push_back(load<Step>(row.steps.data() + at));
           }
           append(track.values, row.values);
         });
}

bool add_rows(ByteView slice, const SliceFormat& format, std::size_t count, std::vector<SliceRow>& rows,
              Rooms& rooms) {
  return read_rows(rows_of(slice, rooms), format, count, [&](const Row& row) {
    rows.push_back({row.index, row.shape.ending, row.steps, row.values});
  });
}

Result<Checkpoint> read_checkpoint(ByteView chunk) {
  const std::optional<ChunkHeader> header = check_chunk(chunk);
  Rooms rooms;
  const auto rows = header ? all_rows(chunk, rooms) : std::nullopt;
  if (!rows) return unavailable("the chunk is damaged");

  Checkpoint checkpoint{.tally = header->tally};
  ByteView states = chunk.subspan(slice_offsets(chunk).back());
  for (const Row& row : *rows) {
    if (!row.is_alive()) continue;
    const job::ParticleHeader head = {.position = load<field::Vec>(row.position.data()),
                                      .trajectory = header->first + row.index,
                                      .step = row.shape.step};
    append(checkpoint.particles, bytes_of(head));
    append(checkpoint.particles, states.first(header->format.state_bytes));
    states = states.subspan(header->format.state_bytes);
  }
  return checkpoint;
}

std::string describe_difference(ByteView one, ByteView other) {
  const auto header = load<ChunkHeader>(one.data());
  if (header.format.holds_sums()) return "the sums of the grids";
  Rooms rooms;
  const auto ours = all_rows(one, rooms), theirs = all_rows(other, rooms);
  for (std::size_t i = 0; ours && theirs && i < std::min(ours->size(), theirs->size()); ++i) {
    const Row &a = (*ours)[i], &b = (*theirs)[i];
    if (a.index == b.index && a.shape == b.shape && same(a.steps, b.steps) && same(a.values, b.values) &&
        same(a.position, b.position)) {
      continue;
    }
    const auto parted = std::ranges::mismatch(a.values, b.values).in1;
    const Step step =
        parted == a.values.end()
            ? a.shape.step
            : load<Step>(&a.steps[(parted - a.values.begin()) / header.format.record_bytes * sizeof(Step)]);
    return fmt::format("trajectory {} by step {}", header.first + std::min(a.index, b.index), step);
  }
  return fmt::format("one of trajectories {} to {}", header.first, header.first + header.trajectories - 1);
}

}  // namespace tidewright::store
