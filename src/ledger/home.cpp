#include "ledger/home.hpp"

#include "job/plan.hpp"

namespace tidewright::ledger {
namespace {

using namespace std::chrono_literals;
using job::ParticleHeader;
using platform::Duration;
using platform::Instant;

// A leg that was lost this often is stepped at home, where no link can lose it.
constexpr std::uint32_t attempts_before_staying = 3;
// Nodes do not answer a survey at the same instant, so a particle that hops can slip through one.
constexpr std::uint32_t deserted_surveys_min = 2;
// For when the frontier is held back for good, as by a node that is heard but cannot step.
constexpr Duration silence_max = 120s;

}  // namespace

Home::Home(const job::Job& job, store::ChunkKey first, std::uint32_t end_leg, NodeId self, Bytes seeds,
           const store::Checkpoint& checkpoint, Bytes& released, Instant now)
    : job_(job),
      next_(first),
      end_leg_(end_leg),
      self_(self),
      range_(job.trajectories_of(first.shard)),
      leg_bytes_(job::leg_bytes(job)),
      tally_(checkpoint.tally),
      released_(released),
      seeds_(std::move(seeds)),
      last_closed_(now) {
  const std::size_t size = job.particle_bytes();
  TW_CHECK(seeds_.size() == range_.size() * size && first.leg < end_leg);
  auto releases = std::make_shared<std::vector<Step>>(range_.size());
  for (std::size_t i = 0; i < range_.size(); ++i) {
    (*releases)[i] = load<ParticleHeader>(&seeds_[i * size]).step;
    const std::uint32_t leg = job.leg_of((*releases)[i]);
    if (leg < first.leg || leg >= end_leg) continue;
    ++released_in_[leg];
    release_seed(i, 0);
  }
  releases_ = std::move(releases);

  auto before = std::make_shared<Arrivals>(range_.size(), checkpoint_bytes(job));
  Bytes saved;
  for (ByteView rest = checkpoint.particles; !rest.empty(); rest = rest.subspan(size)) {
    const auto header = load<ParticleHeader>(rest.data());
    saved.clear();
    append(saved, bytes_of(header.position));
    append(saved, rest.first(size).subspan(sizeof header));
    before->add(header.trajectory - range_.first, header.step, job::Ending::not_yet, saved);
  }
  open_next(before, now);
  for (std::size_t i = 0; i < range_.size(); ++i)
    if (before->is_alive(i)) release(legs_.front().leg, i, 0);
}

void Home::open_next(std::shared_ptr<const Arrivals> before, Instant now) {
  const auto released = released_in_.find(next_.leg);
  legs_.push_back(
      {Leg(job_, next_, releases_, released == released_in_.end() ? 0 : released->second, std::move(before)),
       now});
  ++next_.leg;
}

std::optional<std::uint32_t> Home::oldest_leg() const {
  return legs_.empty() ? std::nullopt : std::optional(legs_.front().leg.number());
}

std::size_t Home::held_bytes() const {
  const std::size_t before =
      !legs_.empty() && legs_.front().leg.before().alive() > 0 ? checkpoint_bytes(job_) : 0;
  const auto used = std::ranges::count_if(legs_, [](const OpenLeg& open) { return open.leg.has_results(); });
  return seeds_.size() + range_.size() * (sizeof(Step) + before + used * leg_bytes_);
}

Leg* Home::open(std::uint32_t leg, std::uint32_t ahead_max, Instant now) {
  if (legs_.empty() || leg >= end_leg_ ||
      leg - legs_.front().leg.number() >= std::max<std::size_t>(ahead_max, legs_.size()))
    return nullptr;
  while (next_.leg <= leg) open_next(legs_.back().leg.arrivals(), now);
  OpenLeg& open = legs_[leg - legs_.front().leg.number()];
  open.last_news = now;
  open.deserted_surveys = 0;
  return &open.leg;
}

void Home::release(const Leg& leg, std::size_t i, std::uint8_t flags) {
  if (leg.is_released_here(i)) return release_seed(i, flags);
  leg.before().append_particle(i, range_.first + i, released_);
  mark_released(flags);
}

void Home::release_seed(std::size_t i, std::uint8_t flags) {
  append(released_, ByteView(seeds_).subspan(i * job_.particle_bytes(), job_.particle_bytes()));
  mark_released(flags);
}

void Home::mark_released(std::uint8_t flags) {
  // A home that only fills a hole must stop its particles at the end of it.
  if (end_leg_ < job_.legs()) flags |= ParticleHeader::returns;
  std::byte* sent = &released_[released_.size() - job_.particle_bytes()];
  std::memcpy(sent + offsetof(ParticleHeader, home), &self_, sizeof self_);
  sent[offsetof(ParticleHeader, flags)] |= std::byte{flags};
}

void Home::note_returned(std::uint32_t leg, std::size_t i) {
  if (leg + 1 >= end_leg_) return;
  const std::size_t place = leg - legs_.front().leg.number();
  if (place + 1 == legs_.size()) open_next(legs_.back().leg.arrivals(), legs_.back().last_news);
  OpenLeg& next = legs_[place + 1];
  if (next.leg.has_heard_of(i)) return;
  next.last_news = legs_[place].last_news;
  next.deserted_surveys = 0;
  release(next.leg, i, 0);
}

Home::Closed Home::close(Instant now) {
  if (legs_.size() == 1 && next_.leg < end_leg_) open_next(legs_.back().leg.arrivals(), now);
  keeps_losing_ &= legs_.front().attempts > 0;
  Closed closed{std::move(legs_.front().leg), std::exchange(tally_, std::nullopt).value()};
  legs_.pop_front();
  released_in_.erase(closed.leg.number());
  if (released_in_.empty()) seeds_ = Bytes();
  ++unstored_;
  leg_took_ = now - std::exchange(last_closed_, now);
  return closed;
}

// A queued particle looks just like a lost one. What tells them apart is that no node has work left for the
// lost one's leg.
std::size_t Home::chase(std::optional<Step> frontier, Duration quiet, Instant now) {
  // A particle may be lost before any result has opened its leg.
  if (!legs_.empty() && next_.leg < end_leg_ && legs_.back().leg.arrivals()->alive() > 0)
    open_next(legs_.back().leg.arrivals(), now);
  std::size_t count = 0;
  for (OpenLeg& open : legs_) {
    const std::uint32_t number = open.leg.number();
    const bool deserted = !frontier || (*frontier >= job_.leg_end(number) && number + 1 < job_.legs());
    open.deserted_surveys = deserted ? open.deserted_surveys + 1 : 0;
    if (!open.leg.is_owed_anything()) continue;

    const int backoff = 1 << std::min<std::uint32_t>(open.attempts, 5);
    const Duration silent = now - open.last_news;
    const bool lost = open.deserted_surveys >= deserted_surveys_min && silent >= quiet * backoff;
    const bool forsaken = &open == &legs_.front() && std::min(silent, now - last_closed_) >=
                                                         std::max(silence_max, 10 * leg_took_) * backoff;
    if (!lost && !forsaken) continue;

    keeps_losing_ |= ++open.attempts > attempts_before_staying;
    open.last_news = now;
    open.deserted_surveys = 0;
    for (std::size_t i = 0; i < range_.size(); ++i) {
      if (!open.leg.is_owed(i)) continue;
      release(open.leg, i, ParticleHeader::returns | (keeps_losing_ ? ParticleHeader::stays_home : 0));
      ++count;
    }
  }
  return count;
}

void Home::audit() {
  const Leg& first = legs_.front().leg;
  if (first.is_owed(0)) release(first, 0, ParticleHeader::stays_home | ParticleHeader::audit);
}

}  // namespace tidewright::ledger
