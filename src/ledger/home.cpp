#include "ledger/home.hpp"

#include "base/arithmetic.hpp"
#include "job/plan.hpp"

namespace tidewright::ledger {
namespace {

using namespace std::chrono_literals;
using job::ParticleHeader;
using platform::Duration;
using platform::Instant;

// A leg that was lost this often is stepped at home, where no link can lose it.
constexpr std::uint32_t attempts_before_staying = 3;
constexpr std::uint8_t copies_before_staying = 3;  // likewise for one particle, however its losses were found
// Nodes do not answer a survey at the same instant, so a particle that hops can slip through one.
constexpr std::uint32_t deserted_surveys_min = 2;
// A leg's account is looked through whenever one of its stretches is deserted.
constexpr Step stretches_max = 8;

}  // namespace

Home::Home(const job::Job& job, store::ChunkKey first, std::uint32_t end_leg, NodeId self, Bytes seeds,
           ByteView survivors, Instant now)
    : job_(job),
      next_(first),
      end_leg_(end_leg),
      self_(self),
      stretch_steps_(job.timeline.record_every *
                     divide_up(divide_up(job.plan.leg_steps, job.timeline.record_every), stretches_max)),
      range_(job.trajectories_of(first.shard)),
      first_id_(static_cast<ParticleId>(range_.first % job.seeding.count)),
      leg_bytes_(job::leg_bytes(job)),
      seeds_(std::move(seeds)),
      afoot_(range_.size()),
      last_closed_(now) {
  const std::size_t size = job.particle_bytes();
  TW_CHECK(seeds_.size() == range_.size() * size && first.leg < end_leg);
  released_.reserve(first.leg == 0 ? seeds_.size() : survivors.size());
  auto releases = std::make_shared<Releases>();
  releases->steps.reserve(range_.size());
  for (std::size_t i = 0; i < range_.size(); ++i) {
    const Step step = releases->steps.emplace_back(load<ParticleHeader>(&seeds_[i * size]).step);
    releases->last = std::max(releases->last, step);
    const std::uint32_t leg = job.leg_of(step);
    if (leg < first.leg || leg >= end_leg) continue;
    released_in_[leg].push_back(static_cast<std::uint32_t>(i));
    last_release_leg_ = std::max(last_release_leg_, leg);
    release_seed(i, 0);
  }
  releases_ = std::move(releases);

  for (ByteView rest = survivors; !rest.empty(); rest = rest.subspan(size))
    afoot_.insert(job::ParticleView(rest.data()).trajectory() - range_.first);
  auto before = std::make_shared<Arrivals>(afoot_, checkpoint_bytes(job), job.leg_begin(first.leg));
  Bytes saved;
  for (ByteView rest = survivors; !rest.empty(); rest = rest.subspan(size)) {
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
  std::vector<std::uint32_t> released;
  if (auto found = released_in_.extract(next_.leg)) released = std::move(found.mapped());
  for (const std::uint32_t i : released) afoot_.insert(i);
  legs_.push_back({Leg(job_, next_, releases_, released.size(), std::move(before), afoot_), now,
                   std::vector(stretch_of(next_.leg, job_.leg_end(next_.leg)) + 1, Stretch{now})});
  ++next_.leg;
}

std::optional<std::uint32_t> Home::oldest_leg() const {
  return legs_.empty() ? std::nullopt : std::optional(legs_.front().leg.number());
}

std::size_t Home::held_bytes() const {
  const std::size_t before =
      !legs_.empty() && legs_.front().leg.before().alive() > 0 ? checkpoint_bytes(job_) : 0;
  const auto used = std::ranges::count_if(legs_, [](const OpenLeg& open) { return open.leg.has_results(); });
  const std::size_t steps = 1 + (presence_ ? 2 : 0) + (released_in_.empty() ? 0 : 1);
  return seeds_.size() + range_.size() * (steps * sizeof(Step) + before + used * leg_bytes_);
}

Leg* Home::open(std::uint32_t leg, std::uint32_t ahead_max, Instant now) {
  if (legs_.empty() || leg >= end_leg_ ||
      leg - legs_.front().leg.number() >= std::max<std::size_t>(ahead_max, legs_.size()))
    return nullptr;
  while (next_.leg <= leg) open_next(legs_.back().leg.arrivals(), now);
  OpenLeg& open = legs_[leg - legs_.front().leg.number()];
  open.last_news = now;
  return &open.leg;
}

// Calls take_one(i, rest of the item), which returns a Leg::Verdict.
Result<> Home::take_each(const Bundle& bundle, const Leg& leg, auto&& take_one) {
  const std::size_t size = item_bytes(job_, bundle.head.kind);
  const ByteView items = bundle.items.view();
  for (std::size_t at = 0, ahead = 0; at < items.size(); at += size) {
    for (; ahead < std::min(at + Leg::prefetched_items * size, items.size()); ahead += size)
      leg.prefetch_arrival(load<ParticleId>(&items[ahead]) - first_id_);
    const std::size_t i = load<ParticleId>(&items[at]) - first_id_;
    if (take_one(i, items.subspan(at, size).subspan(sizeof(ParticleId))) == Leg::Verdict::differs)
      return tl::unexpected(differing_results(job_, range_.first + i, job_.leg_end(bundle.head.leg)));
  }
  return {};
}

Result<> Home::take(const Bundle& bundle, std::uint32_t ahead_max, Instant now) {
  const BundleHead head = bundle.head;
  if (head.kind == ResultKind::present || head.kind == ResultKind::copy_present) {
    take_answers(bundle);
    return {};
  }
  Leg* const leg = open(head.leg, ahead_max, now);
  if (leg == nullptr) return {};
  const Step leg_end = job_.leg_end(head.leg);
  switch (head.kind) {
    case ResultKind::record: return {};  // sorting has given each its step
    case ResultKind::odd_record: {
      // The record of an ending takes the row of the next multiple, so the particle may seem to have got
      // there.
      std::vector<Step> reached;
      if (const auto i = leg->take_records(first_id_, bundle.items.view(), reached))
        return tl::unexpected(differing_results(job_, range_.first + *i, leg_end));
      for (const Step step : reached) note_sign(step);
      return {};
    }
    case ResultKind::ending:
      return take_each(bundle, *leg, [&](std::size_t i, ByteView rest) {
        afoot_.erase(i);
        return leg->take_arrival(i, load<Step>(rest.data()), load<job::Ending>(&rest[sizeof(Step)]), {});
      });
    case ResultKind::checkpoint:
    case ResultKind::returned:
      note_sign(leg_end);
      return take_each(bundle, *leg, [&](std::size_t i, ByteView checkpoint) {
        const Leg::Verdict verdict = leg->take_arrival(i, leg_end, job::Ending::not_yet, checkpoint);
        if (verdict == Leg::Verdict::fresh && head.kind == ResultKind::returned)
          note_returned(head.leg, i, now);
        return verdict;
      });
    default: return {};
  }
}

void Home::take_answers(const Bundle& bundle) {
  if (!presence_ || called_until_ || bundle.head.step != roll_) return;
  const std::size_t size = item_bytes(job_, bundle.head.kind);
  for (ByteView rest = bundle.items.view(); !rest.empty(); rest = rest.subspan(size)) {
    const auto step = load<Step>(&rest[sizeof(ParticleId)]);
    if (job_.leg_of(step) <= next_.leg || bundle.head.kind == ResultKind::present)
      presence_->note(load<ParticleId>(rest.data()) - first_id_, step,
                      bundle.head.kind == ResultKind::copy_present);
  }
}

// The end of a leg counts as its last stretch.
std::size_t Home::stretch_of(std::uint32_t leg, Step step) const {
  const Step first = job_.leg_begin(leg), last = std::max(job_.leg_end(leg), first + 1) - 1;
  return std::clamp(step, first, last) / stretch_steps_ - first / stretch_steps_;
}

job::Occupancy::Range Home::steps_of(std::uint32_t leg, std::size_t stretch) const {
  const std::uint64_t begin = job_.leg_begin(leg),
                      last = std::max<std::uint64_t>(job_.leg_end(leg), begin + 1) - 1;
  const std::uint64_t first = (begin / stretch_steps_ + stretch) * stretch_steps_;
  return {static_cast<Step>(std::max(first, begin)),
          static_cast<Step>(std::min(first + stretch_steps_ - 1, last))};
}

void Home::note_sign(Step step) {
  if (std::exchange(last_sign_, step) == step) return;
  for (const Step near : {std::max<Step>(step, 1) - 1, step}) {
    const std::uint32_t leg = job_.leg_of(near);
    if (const std::size_t place = leg - legs_.front().leg.number(); place < legs_.size())
      legs_[place].stretches[stretch_of(leg, near)].has_sign = true;
  }
}

void Home::release(const Leg& leg, std::size_t i, std::uint8_t flags) {
  if (leg.is_released_here(i)) return release_seed(i, flags);
  const std::size_t at = released_.size();
  released_.resize(at + job_.particle_bytes());
  leg.before().write_particle(i, range_.first + i, &released_[at]);
  mark_released(i, flags);
}

void Home::release_seed(std::size_t i, std::uint8_t flags) {
  append(released_, ByteView(seeds_).subspan(i * job_.particle_bytes(), job_.particle_bytes()));
  mark_released(i, flags);
}

void Home::mark_released(std::size_t i, std::uint8_t flags) {
  // A home that only fills a hole must stop its particles at the end of it.
  if (fills_a_hole()) flags |= ParticleHeader::returns;
  std::byte* sent = &released_[released_.size() - job_.particle_bytes()];
  std::memcpy(sent + offsetof(ParticleHeader, home), &self_, sizeof self_);
  sent[offsetof(ParticleHeader, flags)] |= std::byte{flags};
  if (presence_) presence_->note(i, job::ParticleView(sent).step(), (flags & ParticleHeader::returns) != 0);
}

void Home::note_returned(std::uint32_t leg, std::size_t i, Instant now) {
  if (leg + 1 >= end_leg_) return;
  const std::size_t place = leg - legs_.front().leg.number();
  if (place + 1 == legs_.size()) open_next(legs_.back().leg.arrivals(), now);
  OpenLeg& next = legs_[place + 1];
  const bool another_goes_on = called_until_ && presence_->goes_on(i) && !all_return_after(leg);
  if (!another_goes_on && !next.leg.has_heard_of(i)) {
    next.last_news = now;
    release(next.leg, i, 0);
  } else if (called_until_ && release_if_missed(next, i)) {
    // Its checkpoint was lost, so the roll call could not tell that this leg is owed something too.
    await_copies(next, now);
  }
}

Leg Home::close(Instant now) {
  if (legs_.size() == 1 && next_.leg < end_leg_) open_next(legs_.back().leg.arrivals(), now);
  keeps_losing_ &= legs_.front().attempts > 0;
  Leg closed = std::move(legs_.front().leg);
  legs_.pop_front();
  if (closed.number() >= last_release_leg_) seeds_ = Bytes();
  if (called_until_ && closed.number() >= *called_until_) {
    presence_.reset();
    called_until_.reset();
  }
  last_closed_ = now;
  return closed;
}

bool Home::Absence::review(bool is_occupied, bool is_quiet) {
  surveys = is_occupied ? 0 : surveys + 1;
  const bool was_sure = std::exchange(is_sure, surveys >= deserted_surveys_min && is_quiet);
  return is_sure && !was_sure;
}

// Returns whether a stretch has just become deserted.
bool Home::review_stretches(OpenLeg& open, const Survey& survey, Duration quiet, Instant now) const {
  const std::uint32_t number = open.leg.number(), member = job_.member_of_shard(next_.shard);
  bool any = false;
  for (std::size_t nth = 0; nth < open.stretches.size(); ++nth) {
    Stretch& stretch = open.stretches[nth];
    const job::Occupancy::Range steps = steps_of(number, nth);
    const bool has_sign = std::exchange(stretch.has_sign, false);
    if (has_sign) stretch.last_sign = now;
    const bool is_quiet = survey.heard_at - stretch.last_sign >= quiet;
    const bool has_any = survey.occupancy.overlaps(member, steps);
    const bool has_originals = fills_a_hole() ? has_any : survey.occupancy.has_originals_in(member, steps);
    any |= stretch.of_all.review(has_sign || has_any, is_quiet);
    any |= stretch.of_originals.review(has_sign || has_originals, is_quiet);
  }
  return any;
}

// In order, and among them all that are owed from a deserted stretch. Nearly always there are none.
std::vector<std::size_t> Home::suspects_in(const OpenLeg& open, bool all) const {
  const std::uint32_t leg = open.leg.number();
  std::vector<std::uint64_t> words(divide_up(range_.size(), 64), all ? ~std::uint64_t{0} : 0);
  for (std::size_t nth = 0; nth < open.stretches.size(); ++nth) {
    if (!open.stretches[nth].of_originals.is_sure) continue;
    const auto [first, last] = steps_of(leg, nth);
    const Step until = nth + 1 == open.stretches.size() ? job_.leg_end(leg) : last;
    for (std::size_t word = 0; word < words.size(); ++word)
      words[word] |= open.leg.may_be_owed_from(word, first, until);
  }
  std::vector<std::size_t> suspects;
  for (std::size_t word = 0; word < words.size(); ++word)
    for (std::uint64_t bits = words[word]; bits != 0; bits &= bits - 1)
      if (const std::size_t i = 64 * word + std::countr_zero(bits); i < range_.size()) suspects.push_back(i);
  return suspects;
}

std::size_t Home::release_lost(OpenLeg& open, const job::Occupancy& occupancy, bool all, Instant now) {
  const std::uint32_t member = job_.member_of_shard(next_.shard);
  std::vector<std::size_t> lost;
  bool lost_again = false;
  for (const std::size_t i : suspects_in(open, all)) {
    const std::optional<Step> reached = open.leg.owed_from(i);
    // The audit's copy runs ahead, and its results say nothing of where the particle itself is.
    if (!reached || (i == 0 && audited_ && !all && occupancy.overlaps(member, {0, *reached}))) continue;
    // A copy may be anywhere on its way to that step.
    const bool copied = !open.copied.empty() && open.copied[i] > 0;
    const auto there = std::span(open.stretches).first(stretch_of(open.leg.number(), *reached) + 1);
    if (!all && !(copied ? std::ranges::all_of(there, &Absence::is_sure, &Stretch::of_all)
                         : there.back().of_originals.is_sure))
      continue;
    lost.push_back(i);
    lost_again |= copied;
  }
  if (lost.empty()) return 0;

  if (lost_again || open.attempts == 0) ++open.attempts;
  keeps_losing_ |= open.attempts > attempts_before_staying;
  await_copies(open, now);
  for (const std::size_t i : lost) {
    if (presence_) presence_->forget(i);
    release_copy(open, i);
  }
  return lost.size();
}

void Home::await_copies(OpenLeg& open, Instant now) {
  open.last_news = now;
  std::ranges::fill(open.stretches, Stretch{.last_sign = now, .has_sign = false});
}

void Home::release_copy(OpenLeg& open, std::size_t i) {
  open.copied.resize(range_.size());
  const bool stays = keeps_losing_ || open.copied[i] >= copies_before_staying;
  if (!stays || open.copied[i] == 0) ++open.copied[i];
  release(open.leg, i, ParticleHeader::returns | (stays ? ParticleHeader::stays_home : 0));
}

// A particle may be lost before any result has opened its leg.
void Home::open_after_checkpoints(Instant now) {
  if (!legs_.empty() && next_.leg < end_leg_ && legs_.back().leg.arrivals()->alive() > 0)
    open_next(legs_.back().leg.arrivals(), now);
}

void Home::begin_roll(std::uint32_t number) {
  if (std::exchange(roll_, number) == number) return;
  presence_.emplace(job_, range_.size());
  called_until_.reset();
}

bool Home::release_if_missed(OpenLeg& open, std::size_t i) {
  const std::uint32_t leg = open.leg.number();
  if (presence_->will_pass(i, leg, job_.leg_begin(leg) + 1)) return false;
  const std::optional<Step> before = open.leg.owed_before(i);
  if (!before || presence_->will_pass(i, leg, *before)) return false;
  release_copy(open, i);
  return true;
}

std::size_t Home::close_roll(Instant now) {
  if (!presence_ || called_until_) return 0;
  open_after_checkpoints(now);
  called_until_ = next_.leg;
  std::size_t count = 0;
  for (OpenLeg& open : legs_) {
    if (!open.leg.is_owed_anything() && open.leg.arrivals()->count() == range_.size()) continue;
    const std::size_t before = count;
    for (std::size_t i = 0; i < range_.size(); ++i) count += release_if_missed(open, i) ? 1 : 0;
    if (count > before) await_copies(open, now);
  }
  return count;
}

// A queued particle looks just like a lost one. What tells them apart is that no node has work left at the
// steps that the lost one had reached.
std::size_t Home::chase(const Survey& survey, Instant now) {
  const auto limit = survey.limits.find(job_.member_of_shard(next_.shard));
  const bool is_held = limit == survey.limits.end() || oldest_leg() >= limit->second;
  const Duration still = is_held ? Duration() : survey.still;
  open_after_checkpoints(now);
  last_sign_.reset();
  std::size_t count = 0;
  for (OpenLeg& open : legs_) {
    const int backoff = 1 << std::min<std::uint32_t>(open.attempts, 5);
    const bool changed = review_stretches(open, survey, survey.quiet * backoff, now);
    if (!open.leg.is_owed_anything()) continue;

    const Duration silence = std::min(still, survey.heard_at - std::max(open.last_news, last_closed_));
    const bool forsaken = &open == &legs_.front() && silence >= job::stillness_borne(open.silences);
    open.silences += forsaken ? 1 : 0;
    if (changed || forsaken || std::ranges::all_of(open.stretches, &Absence::is_sure, &Stretch::of_originals))
      count += release_lost(open, survey.occupancy, forsaken, now);
  }
  return count;
}

void Home::audit() {
  audited_ = true;
  const Leg& first = legs_.front().leg;
  if (first.is_owed(0)) release(first, 0, ParticleHeader::stays_home | ParticleHeader::audit);
}

}  // namespace tidewright::ledger
