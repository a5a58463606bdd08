#include "ledger/leg.hpp"

#include <fmt/format.h>

namespace tidewright::ledger {
namespace {

using job::Ending;
using job::ParticleHeader;

std::size_t places_for(const job::Job& job) { return job.plan.leg_steps / job.timeline.record_every + 3; }

}  // namespace

Leg::Leg(const job::Job& job, store::ChunkKey key)
    : job_(job),
      key_(key),
      particle_bytes_(job.particle_bytes()),
      record_bytes_(job.record_bytes()),
      places_(places_for(job)),
      begin_(job.leg_begin(key.leg)),
      end_(job.leg_end(key.leg)),
      every_(job.timeline.record_every),
      accounts_(job.trajectories_of(key.shard).size()) {}

std::size_t Leg::memory_bytes(const job::Job& job, std::uint32_t shard) {
  return job.trajectories_of(shard).size() *
         (sizeof(Account) + 2 * job.particle_bytes() + places_for(job) * job.record_bytes());
}

bool Leg::enter(std::size_t i, ByteView particle) {
  Account& account = accounts_[i];
  TW_CHECK(account.stage == Stage::before);
  if (entered_ == 0) {  // the last open leg is seldom entered before the first is sealed
    starts_.resize(accounts_.size() * particle_bytes_);
    ends_.resize(starts_.size());
    values_.resize(accounts_.size() * places_ * record_bytes_);
    filled_.resize(accounts_.size() * places_);
  }
  const auto header = load<ParticleHeader>(particle.data());
  std::memcpy(&starts_[i * particle_bytes_], particle.data(), particle_bytes_);
  ++entered_;
  account.first_step = header.step;
  account.unrecorded = (header.flags & ParticleHeader::unrecorded) != 0;
  const bool over = header.ending != Ending::not_yet && !account.unrecorded;
  if (!over && job_.leg_of(header.step) == key_.leg) {
    account.stage = Stage::away;
    return true;
  }
  std::memcpy(&ends_[i * particle_bytes_], particle.data(), particle_bytes_);
  account.stage = Stage::arrived;
  settle(account);
  return false;
}

bool Leg::is_owed(std::size_t i) const { return has_entered(i) && !accounts_[i].settled; }

std::size_t Leg::place_of(const Account& account, Step step) const {
  if (step == account.first_step) return 0;
  return step % every_ == 0 ? step / every_ - begin_ / every_ : places_ - 1;
}

void Leg::expect_record(std::size_t i, Step step) const {
  const std::size_t place = step / every_ - begin_ / every_;
  __builtin_prefetch(&accounts_[i], 1);
  if (entered_ > 0 && place < places_)
    __builtin_prefetch(values_.data() + index_of(i, place) * record_bytes_, 1);
}

Leg::Verdict Leg::take_record(std::size_t i, Step step, ByteView values) {
  Account& account = accounts_[i];
  if (account.stage == Stage::before) return Verdict::repeated;  // from a home that was here before
  if (step < std::max(account.first_step, begin_) || step > end_) return Verdict::differs;
  const std::size_t place = place_of(account, step), at = index_of(i, place);
  std::byte* kept = values_.data() + at * record_bytes_;
  if (filled_[at]) {
    const bool same_step = place + 1 < places_ || account.odd_step == step;
    return same_step && std::equal(values.begin(), values.end(), kept) ? Verdict::repeated : Verdict::differs;
  }
  if (account.settled) return Verdict::differs;
  std::ranges::copy(values, kept);
  filled_[at] = true;
  if (place + 1 == places_) account.odd_step = step;
  ++account.records;
  settle(account);
  return Verdict::fresh;
}

Leg::Verdict Leg::take_arrival(std::size_t i, ByteView particle) {
  Account& account = accounts_[i];
  if (account.stage == Stage::before) return Verdict::repeated;
  if (account.stage == Stage::arrived)
    return std::memcmp(particle.data(), at_end(i).data(), particle_bytes_) == 0 ? Verdict::repeated
                                                                                : Verdict::differs;
  const auto header = load<ParticleHeader>(particle.data());
  const bool ended = header.ending != Ending::not_yet;
  if (header.step < account.first_step || header.step > end_ || (!ended && header.step != end_))
    return Verdict::differs;
  std::memcpy(&ends_[i * particle_bytes_], particle.data(), particle_bytes_);
  account.stage = Stage::arrived;
  const bool ends_where_released = account.unrecorded && header.step == account.first_step;
  const bool odd_ending = ended && header.step % every_ != 0 && !ends_where_released;
  account.records_due = header.step / every_ - account.first_step / every_ + (account.unrecorded ? 1 : 0) +
                        (odd_ending ? 1 : 0);
  settle(account);
  return Verdict::fresh;
}

void Leg::settle(Account& account) {
  if (account.stage != Stage::arrived || account.records < account.records_due) return;
  account.settled = true;
  ++settled_;
}

Result<SharedBytes> Leg::seal(store::Tally& tally) const {
  TW_CHECK(complete());
  store::ChunkBuilder chunk(job_, key_);
  tally.finished = 0;
  for (std::size_t i = 0; i < accounts_.size(); ++i) {
    const Account& account = accounts_[i];
    const auto end = load<ParticleHeader>(at_end(i).data());
    tally.steps += end.step - account.first_step;
    if (end.ending != Ending::not_yet && (end.flags & ParticleHeader::unrecorded) == 0) ++tally.finished;

    bool fits = account.records == account.records_due;
    for (std::size_t place = 0; place < places_; ++place) {
      if (!filled_[index_of(i, place)]) continue;
      const bool odd = place + 1 == places_;
      const Step step = place == 0 ? account.first_step
                        : odd      ? account.odd_step
                                   : (begin_ / every_ + place) * every_;
      fits &= odd || (place == 0 && !account.unrecorded) ? step == end.step : step <= end.step;
      const ByteView values = ByteView(values_).subspan(index_of(i, place) * record_bytes_, record_bytes_);
      if (fits) chunk.add(end.trajectory, step, values);
      tally.digest.add(end.trajectory, job_.timeline.time_at(step), values);
    }
    if (!fits) return tl::unexpected(differing_results(job_, end.trajectory, end.step));
  }
  return std::move(chunk).seal({tally, ends_});
}

Error differing_results(const job::Job& job, Trajectory trajectory, Step step) {
  return {Error::Kind::failure,
          fmt::format(
              "the physics is not deterministic: two runs of particle {} (trajectory {}) differ by step {}; "
              "it may depend only on its arguments, and must take chance from tw::Random",
              trajectory % job.seeding.count, trajectory, step)};
}

}  // namespace tidewright::ledger
