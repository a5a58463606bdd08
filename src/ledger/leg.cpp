#include "ledger/leg.hpp"

#include <fmt/format.h>

#include <utility>

namespace tidewright::ledger {
namespace {

using job::Ending;
using job::ParticleHeader;

constexpr std::size_t heap_bytes_max = 16 * KiB;

std::size_t places_for(const job::Job& job) { return job.plan.leg_steps / job.timeline.record_every + 3; }

void copy_without_marks(ByteView particle, std::byte* to) {
  constexpr std::size_t flags_at = offsetof(ParticleHeader, flags);
  copy_small(particle, to);
  std::memcpy(to + offsetof(ParticleHeader, home), &no_node, sizeof no_node);
  to[flags_at] = particle[flags_at] & ~std::byte{ParticleHeader::journey};
}

}  // namespace

Leg::Leg(const job::Job& job, store::ChunkKey key, SharedBytes starts)
    : job_(job),
      key_(key),
      particle_bytes_(job.particle_bytes()),
      record_bytes_(job.record_bytes()),
      places_(places_for(job)),
      begin_(job.leg_begin(key.leg)),
      end_(job.leg_end(key.leg)),
      every_(job.timeline.record_every),
      first_multiple_(begin_ / every_),
      accounts_(job.trajectories_of(key.shard).size()),
      starts_(std::move(starts)),
      filled_(divide_up(accounts_.size() * places_, 64)) {}

std::size_t Leg::memory_bytes(const job::Job& job, std::uint32_t shard) {
  return job.trajectories_of(shard).size() *
         (sizeof(Account) + job.particle_bytes() + places_for(job) * job.record_bytes());
}

bool Leg::enter(std::size_t i, ByteView particle) {
  Account& account = accounts_[i];
  TW_CHECK(account.stage == Stage::before);
  const auto header = load<ParticleHeader>(particle.data());
  ++entered_;
  account.stage = Stage::away;
  account.first_step = header.step;
  account.unrecorded = (header.flags & ParticleHeader::unrecorded) != 0;
  const bool over = header.ending != Ending::not_yet && !account.unrecorded;
  if (!over && job_.leg_of(header.step) == key_.leg) return true;
  arrive(i, particle);
  return false;
}

bool Leg::is_owed(std::size_t i) const {
  if (!has_arrived(i)) return has_entered(i);
  std::uint32_t records = 0;
  for (std::size_t place = 0; place < places_; ++place) records += is_filled(i, place) ? 1 : 0;
  return records < accounts_[i].records_due;
}

Step Leg::step_at(const Account& account, std::size_t place) const {
  if (place + 1 == places_) return account.odd_step;
  return place == 0 && account.first_step % every_ != 0 ? account.first_step
                                                        : (first_multiple_ + place) * every_;
}

inline Leg::Verdict Leg::fill(std::size_t i, std::size_t place, ByteView values) {
  const std::uint32_t index = index_of(i, place);
  if (is_filled(index)) return compare(index, values);
  filled_[index / 64] |= std::uint64_t{1} << index % 64;
  ++records_;
  if (heap_room_.empty()) begin_heap();
  std::byte* kept = heap_room_.data();
  heap_room_ = heap_room_.subspan(sizeof index + values.size());
  __builtin_prefetch(kept + 512, 1);
  std::memcpy(kept, &index, sizeof index);
  copy_small(values, kept + sizeof index);
  return Verdict::fresh;
}

// The usual record does not look at its account, which would be a second miss in the processor's cache.
// So one that the particle's path does not call for is found only when the leg is sealed.
std::optional<BundleIndex> Leg::take_records(Step step, ByteView records) {
  const bool usual = step > begin_ && step % every_ == 0;
  const std::size_t place = step / every_ - first_multiple_, size = sizeof(BundleIndex) + record_bytes_;
  // The misses on the bits are begun together, where they overlap.
  for (std::size_t at = 0; usual && at + size <= records.size(); at += size)
    if (const auto i = load<BundleIndex>(&records[at]); i < accounts_.size())
      __builtin_prefetch(&filled_[index_of(i, place) / 64], 1);
  for (; records.size() >= size; records = records.subspan(size)) {
    const auto i = load<BundleIndex>(records.data());
    if (i >= accounts_.size()) continue;
    const ByteView values = records.subspan(sizeof i, record_bytes_);
    if ((usual ? fill(i, place, values) : take_odd_record(i, step, values)) == Verdict::differs) return i;
  }
  return std::nullopt;
}

Leg::Verdict Leg::take_odd_record(std::size_t i, Step step, ByteView values) {
  Account& account = accounts_[i];
  if (account.stage == Stage::before) return Verdict::repeated;  // from a home that was here before
  if (step <= account.first_step) return step == account.first_step ? fill(i, 0, values) : Verdict::differs;
  if (is_filled(i, places_ - 1) && account.odd_step != step) return Verdict::differs;
  account.odd_step = step;
  return fill(i, places_ - 1, values);
}

Leg::Verdict Leg::compare(std::uint32_t index, ByteView values) {
  sort_heaps();
  const bool same = std::memcmp(&values_[index * record_bytes_], values.data(), record_bytes_) == 0;
  return same ? Verdict::repeated : Verdict::differs;
}

std::size_t Leg::heap_bytes() const {
  const std::size_t size = sizeof(std::uint32_t) + record_bytes_;
  return std::clamp<std::size_t>(heap_bytes_max / size, 1, accounts_.size()) * size;
}

void Leg::begin_heap() {
  const std::size_t bytes = heap_bytes();
  heap_room_ = {heaps_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(bytes)).get(), bytes};
}

void Leg::sort_heaps() {
  if (heaps_.empty()) return;
  if (!values_)
    values_ = std::make_unique_for_overwrite<std::byte[]>(accounts_.size() * places_ * record_bytes_);
  constexpr std::size_t index_bytes = sizeof(std::uint32_t);
  const std::size_t bytes = heap_bytes(), size = index_bytes + record_bytes_, ahead = 16 * size;
  for (const auto& heap : heaps_) {
    const std::size_t used = heap == heaps_.back() ? bytes - heap_room_.size() : bytes;
    const auto place_of = [&](std::size_t at) {
      return &values_[load<std::uint32_t>(&heap[at]) * record_bytes_];
    };
    for (std::size_t at = 0; at < used; at += size) {
      if (at + ahead < used) __builtin_prefetch(place_of(at + ahead), 1);
      copy_small({&heap[at + index_bytes], record_bytes_}, place_of(at));
    }
  }
  heaps_.clear();
  heap_room_ = {};
}

void Leg::expect_entry(std::size_t i) const { __builtin_prefetch(&accounts_[i]); }

void Leg::expect_arrival(std::size_t i) const {
  __builtin_prefetch(&accounts_[i]);
  if (ends_->empty()) return;
  __builtin_prefetch(at_end(i).data(), 1);
  __builtin_prefetch(&at_end(i).back(), 1);
}

Leg::Verdict Leg::take_arrival(std::size_t i, ByteView particle) {
  Account& account = accounts_[i];
  if (account.stage == Stage::before) return Verdict::repeated;
  if (account.stage == Stage::arrived) {
    Bytes second(particle_bytes_);
    copy_without_marks(particle, second.data());
    // Some bytes of a State may mean nothing. A difference in the rest shows in a record.
    return std::memcmp(second.data(), at_end(i).data(), sizeof(ParticleHeader)) == 0 ? Verdict::repeated
                                                                                     : Verdict::differs;
  }
  const auto header = load<ParticleHeader>(particle.data());
  const bool ended = header.ending != Ending::not_yet;
  if (header.step < account.first_step || header.step > end_ || (!ended && header.step != end_))
    return Verdict::differs;
  arrive(i, particle);
  const bool ends_where_released = account.unrecorded && header.step == account.first_step;
  const bool odd_ending = ended && header.step % every_ != 0 && !ends_where_released;
  account.records_due = header.step / every_ - account.first_step / every_ + (account.unrecorded ? 1 : 0) +
                        (odd_ending ? 1 : 0);
  records_due_ += account.records_due;
  return Verdict::fresh;
}

void Leg::arrive(std::size_t i, ByteView particle) {
  if (arrived_++ == 0) ends_->resize(starts_->size());
  copy_without_marks(particle, &(*ends_)[i * particle_bytes_]);
  accounts_[i].stage = Stage::arrived;
}

Result<SharedBytes> Leg::seal(store::Tally& tally) {
  TW_CHECK(complete());
  sort_heaps();
  store::ChunkBuilder chunk(job_, key_, *ends_, records_);
  tally.finished = 0;
  tally.endings = {};
  for (std::size_t i = 0; i < accounts_.size(); ++i) {
    const Account& account = accounts_[i];
    const auto end = load<ParticleHeader>(at_end(i).data());
    tally.steps += end.step - account.first_step;
    if (end.ending != Ending::not_yet && (end.flags & ParticleHeader::unrecorded) == 0) {
      ++tally.finished;
      ++tally.endings.at(job::index_of(end.ending));
    }

    std::uint32_t records = 0;  // if it has too few then another has too many, since the leg is complete
    for (std::size_t place = 0; place < places_; ++place) {
      if (!is_filled(i, place)) continue;
      const Step step = step_at(account, place);
      const bool only_as_ending = place + 1 == places_ || (step == account.first_step && !account.unrecorded);
      if (step < account.first_step || step > end.step || (only_as_ending && step != end.step) ||
          ++records > account.records_due)
        return tl::unexpected(differing_results(job_, end.trajectory, end.step));
      const ByteView values(&values_[index_of(i, place) * record_bytes_], record_bytes_);
      chunk.add(end.trajectory, step, values);
      tally.digest.add(end.trajectory, job_.timeline.time_at(step), values);
    }
  }
  SharedBytes sealed = std::move(chunk).seal(tally);
  tally.bytes += sealed->size();
  return sealed;
}

Error differing_results(const job::Job& job, Trajectory trajectory, Step step) {
  return {Error::Kind::failure,
          fmt::format(
              "the physics is not deterministic: two runs of particle {} (trajectory {}) differ by step {}; "
              "it may depend only on its arguments, and must take chance from tw::Random",
              trajectory % job.seeding.count, trajectory, step)};
}

}  // namespace tidewright::ledger
