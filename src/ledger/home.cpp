#include "ledger/home.hpp"

#include <limits>

namespace tidewright::ledger {
namespace {

using namespace std::chrono_literals;
using job::ParticleHeader;
using platform::Duration;
using platform::Instant;

// A leg that was lost this often is stepped at home, where no link can lose it.
constexpr std::uint32_t attempts_before_staying = 3;
// Going back wastes half a leg on average. Stragglers cost more, by waiting for letters, while a leg takes
// no longer than this many deliveries: about 3 s on 32 nodes.
constexpr int short_leg_deliveries = 10;

}  // namespace

Home::Home(const job::Job& job, store::ChunkKey first, std::uint32_t end_leg, NodeId self,
           store::Checkpoint checkpoint, Bytes& released, Instant now, std::size_t open_legs)
    : job_(job),
      next_(first),
      end_leg_(end_leg),
      self_(self),
      range_(job.trajectories_of(first.shard)),
      tally_(checkpoint.tally),
      released_(released),
      began_(now),
      last_closed_(now) {
  TW_CHECK(checkpoint.particles.size() == range_.size() * job.particle_bytes() && first.leg < end_leg);
  open_leg(std::make_shared<const Bytes>(std::move(checkpoint.particles)), now);
  while (legs_.size() < open_legs && next_.leg < end_leg_) open_leg(legs_.back().leg.ends(), now);
  for (std::size_t i = 0; i < range_.size(); ++i) move_on(i, legs_.front().leg.at_start(i), first.leg, now);
  legs_.front().exposed = first.leg > 0;  // it takes over, most likely just after a failure
}

void Home::open_leg(SharedBytes starts, Instant now) {
  legs_.push_back({Leg(job_, next_, std::move(starts)), now});
  ++next_.leg;
}

Home::OpenLeg* Home::find(std::uint32_t leg) {
  if (leg >= next_.leg || next_.leg - leg > legs_.size()) return nullptr;
  return &legs_[legs_.size() - (next_.leg - leg)];
}

// Enters the particle into `leg`, and into later ones while it has nothing to do in them.
// It is read where it came, since reading back the leg's fresh copy would wait for every miss before it.
void Home::move_on(std::size_t i, ByteView particle, std::uint32_t leg, Instant now) {
  for (; OpenLeg* open = find(leg); ++leg)
    if (open->leg.enter(i, particle)) {
      open->last_news = now;
      return release(particle, 0);
    }
}

void Home::release(ByteView particle, std::uint8_t flags) {
  const auto header = load<ParticleHeader>(particle.data());
  append(released_, particle);
  std::byte* sent = &released_[released_.size() - particle.size()];
  __builtin_prefetch(sent + 512, 1);
  std::memcpy(sent + offsetof(ParticleHeader, home), &self_, sizeof self_);
  flags |= (header.flags & ~ParticleHeader::journey) |
           (job_.leg_of(header.step) % 2 == 1 ? ParticleHeader::odd_leg : 0);
  sent[offsetof(ParticleHeader, flags)] = std::byte{flags};
}

// A result is made at the end of a step, except where a particle is released or cannot step at all.
// So the step where two legs meet may belong to either.
Home::OpenLeg* Home::leg_of_result(Step step, std::uint8_t flags) {
  const bool odd = (flags & ParticleHeader::odd_leg) != 0;
  for (OpenLeg& open : legs_)
    if (open.leg.spans(step) && odd == (open.leg.number() % 2 == 1)) return &open;
  return nullptr;
}

Result<> Home::take_bundle(const BundleHead& head, ByteView records, Instant now) {
  OpenLeg* open = leg_of_result(head.step, head.flags);
  if (open == nullptr) return {};
  open->last_news = now;
  const std::optional<BundleIndex> differing = open->leg.take_records(head.step, records);
  if (!differing) return {};
  return tl::unexpected(differing_results(job_, range_.first + *differing, head.step));
}

void Home::expect_arrival(const ParticleHeader& particle) {
  const OpenLeg* open = leg_of_result(particle.step, particle.flags);
  if (open == nullptr) return;
  const std::size_t i = particle.trajectory - range_.first;
  open->leg.expect_arrival(i);
  if (const OpenLeg* next = find(open->leg.number() + 1)) next->leg.expect_entry(i);
}

Result<> Home::take_arrival(ByteView particle, Instant now) {
  const auto header = load<ParticleHeader>(particle.data());
  OpenLeg* open = leg_of_result(header.step, header.flags);
  if (open == nullptr) return {};
  const std::size_t i = header.trajectory - range_.first;
  const Leg::Verdict verdict = open->leg.take_arrival(i, particle);
  if (verdict == Leg::Verdict::differs)
    return tl::unexpected(differing_results(job_, header.trajectory, header.step));
  open->last_news = now;
  if (verdict == Leg::Verdict::fresh) move_on(i, particle, open->leg.number() + 1, now);
  return {};
}

Home::Closed Home::close(Instant now) {
  if (next_.leg < end_leg_) {
    const Leg& last = legs_.back().leg;
    open_leg(last.ends(), now);
    for (std::size_t i = 0; i < range_.size(); ++i)
      if (last.has_arrived(i)) move_on(i, last.at_end(i), last.number() + 1, now);
  }
  keeps_losing_ &= legs_.front().attempts > 0;
  Closed closed{std::move(legs_.front().leg), std::exchange(tally_, std::nullopt).value()};
  legs_.pop_front();
  ++closed_;
  ++unstored_;
  leg_took_ = now - std::exchange(last_closed_, now);
  return closed;
}

// Under skew a queued leg looks just like a lost one. What tells them apart is that no node has
// work left for the lost one. The long timeout is for when that news fails us.
std::size_t Home::chase(std::optional<Step> frontier, Duration quiet, Instant now) {
  std::size_t count = 0;
  for (OpenLeg& open : legs_) {
    const std::uint32_t number = open.leg.number();
    const bool deserted = !frontier || (*frontier >= job_.leg_end(number) && number + 1 < job_.legs());
    if (!deserted)
      open.deserted_since.reset();
    else if (!open.deserted_since)
      open.deserted_since = now;
    if (!open.leg.is_owed_anything()) continue;
    doubt_the_last_few(open, quiet, now);

    const int backoff = 1 << std::min<std::uint32_t>(open.attempts, 5);
    const bool lost = deserted && now - std::max(*open.deserted_since, open.last_news) >= quiet * backoff;
    if (!lost && now - open.last_news < std::max<Duration>(120s, 10 * leg_took_) * backoff) continue;

    keeps_losing_ |= ++open.attempts > attempts_before_staying;
    const std::uint8_t flags = keeps_losing_ ? ParticleHeader::stays_home : 0;
    open.last_news = now;
    open.doubtful.clear();
    for (const std::uint32_t i : owed_in(open.leg)) {
      release(open.leg.at_start(i), flags);
      ++count;
    }
    for (OpenLeg& other : legs_) other.exposed = &other != &open;  // whatever lost these may have lost more
  }
  return count;
}

std::vector<std::uint32_t> Home::owed_in(const Leg& leg) const {
  std::vector<std::uint32_t> owed;
  for (std::uint32_t i = 0; i < range_.size(); ++i)
    if (leg.is_owed(i)) owed.push_back(i);
  return owed;
}

void Home::doubt() {
  for (OpenLeg& open : legs_) {
    open.doubtful = owed_in(open.leg);
    open.exposed = true;
  }
}

// Nodes learn of a failure at different times, so a few particles are lost even after it. The frontier
// would show that only once every straggler of every crew had passed.
void Home::doubt_the_last_few(OpenLeg& open, Duration quiet, Instant now) {
  if (!open.exposed || !open.doubtful.empty() || now - open.last_news < quiet) return;
  std::vector<std::uint32_t> owed = owed_in(open.leg);
  if (owed.size() > divide_up(range_.size(), 8)) return;
  open.doubtful = std::move(owed);
  open.exposed = false;
}

// All open legs go at once. Left to `chase`, each would wait for the stragglers of the one before.
std::size_t Home::spend(double spare_steps, Instant now) {
  std::size_t count = 0;
  for (OpenLeg& open : legs_) {
    std::erase_if(open.doubtful, [&](std::uint32_t i) { return !open.leg.is_owed(i); });
    count += open.doubtful.size();
  }
  spare_steps_ = count == 0 ? 0 : spare_steps_ + spare_steps;
  if (spare_steps_ < static_cast<double>(count) * job_.plan.leg_steps) return 0;

  spare_steps_ = 0;
  for (OpenLeg& open : legs_)
    for (const std::uint32_t i : std::exchange(open.doubtful, {})) {
      release(open.leg.at_start(i), 0);
      open.last_news = now;
    }
  return count;
}

void Home::start_again(Instant now) {
  doubt();
  spend(std::numeric_limits<double>::infinity(), now);
}

bool Home::has_short_legs(Duration quiet, Instant now) const {
  const Duration short_leg_max = short_leg_deliveries * quiet;
  return closed_ > 0 && (last_closed_ - began_) / closed_ <= short_leg_max &&
         now - last_closed_ <= 2 * short_leg_max;
}

void Home::audit() {
  const Leg& first = legs_.front().leg;
  if (first.is_owed(0)) release(first.at_start(0), ParticleHeader::stays_home | ParticleHeader::audit);
}

}  // namespace tidewright::ledger
