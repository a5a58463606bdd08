#include "exchange/exchange.hpp"

#include <algorithm>
#include <cmath>

#include "base/result.hpp"
#include "platform/backoff.hpp"

namespace tidewright::exchange {
namespace {

using namespace std::chrono_literals;
using platform::Duration;
using platform::Instant;

// Of all that waits on a node: stepping stops, and relaying gets no more credit. At four times that, letters
// are dropped.
constexpr std::size_t crowded_bytes = 4 * MiB, crowded_bytes_per_thread = 8 * MiB;
constexpr std::size_t dropped_when_crowded = 4;

constexpr Duration patrol_period = 100ms;
// Shorter than the network goes on seeking a peer to which nothing is sent.
constexpr Duration between_probes_max = 3s;
constexpr unsigned quick_probes = 8;
// An echo that took longer met a pause, or a leap of the clock.
constexpr Duration answer_time_max = 10s;
constexpr int answer_memory = 16;  // in patrols

// In batch delays.
constexpr int leisure = 12;       // results, and most echoes, wait this long
constexpr int prompt_echo = 3;    // for particles, whose sender wants to know our backlog
constexpr int news_gap = 4;       // between frames that carry only a load
constexpr int mark_life = 6;      // a node's oldest window holds others back for this long
constexpr int usual_memory = 24;  // the usual backlog is averaged over this
// A node is quiet while it sends under two frames in a batch delay, judged over about this long.
constexpr int quiet_memory = 16;

// A node with more links fills each more slowly, and must wait longer for a batch worth sending.
Duration batch_delay_for(std::size_t nodes) { return std::clamp<Duration>(150us * nodes, 1ms, 15ms); }

}  // namespace

Exchange::Exchange(platform::Platform platform, unsigned threads)
    : platform_(platform),
      crowded_bytes_(crowded_bytes + threads * crowded_bytes_per_thread),
      alarm_(platform.clock.alarm([this] { on_alarm(); })) {
  platform_.network.listen(platform::Channel::exchange, *this);
}

void Exchange::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  now_ = platform_.clock.now();
  const auto before = std::exchange(view_, std::move(view));
  const std::size_t nodes = view_->members.size();
  self_ = self;
  if (!before || before->members.size() != nodes) routes_ = Routes(nodes, self);
  links_.resize(std::max(nodes, links_.size()));
  batch_delay_ = batch_delay_for(nodes);
  // An id may have passed to another address, whose link begins afresh.
  std::erase_if(linked_, [&](NodeId node) {
    if (before->members[node].address == view_->members[node].address) return false;
    waiting_bytes_ -= std::exchange(links_[node], nullptr)->waiting_bytes();
    return true;
  });
  for (const NodeId node : std::vector(linked_))
    if (!view_->alive(node)) reroute(*links_[node]);
  // Patrols cease while only absent nodes owe an echo, and one of those may be back.
  if (!linked_.empty()) wake_by(now_ + patrol_period);
}

void Exchange::set_batch_delay_min(Duration delay) {
  batch_delay_ = std::max(batch_delay_for(view_->members.size()), delay);
}

void Exchange::set_thrifty(bool thrifty) {
  thrifty_ = thrifty;
  platform_.network.reachability().set_echo_delay(thrifty ? (leisure + 2) * batch_delay_ : 0ms);
}

// Letters wait only to save frames, and a quiet node has frames to spare. So the last stragglers of a job or
// of a failure, for which everyone waits, travel fast.
Duration Exchange::delay_of(Topic topic, NodeId next) const {
  if (!thrifty_ && frames_paid_at_ - now_ < quiet_memory / 4 * batch_delay_) return batch_delay_ / 2;
  if (topic == Topic::results) return leisure * batch_delay_;
  return routes_.is_heavy(next) ? batch_delay_ : 2 * batch_delay_;
}

void Exchange::subscribe(Topic topic, Reader& reader) { readers_[static_cast<std::size_t>(topic)] = &reader; }

Link& Exchange::link_to(NodeId node) {
  if (!links_[node]) {
    links_[node] =
        std::make_unique<Link>(platform_.network.peer(view_->members[node].address), platform_.random());
    linked_.push_back(node);
  }
  return *links_[node];
}

bool Exchange::stalled(const Link& link) const {
  return link.broken() || !platform_.network.reaches(link.peer());
}

bool Exchange::answers(NodeId node) const { return !links_[node] || !stalled(*links_[node]); }

// Where neither gateway will do, the message goes direct.
NodeId Exchange::next_stop(NodeId to) const {
  if (routes_.is_direct(to)) return to;
  for (const NodeId gateway : routes_.gateways(to))
    if (gateway != self_ && view_->present(gateway) && answers(gateway)) return gateway;
  return to;
}

Lane Exchange::lane_of(NodeId next, NodeId to) { return next == to ? Lane::last_stop : Lane::relayed; }

std::size_t Exchange::lanes_with_room() const {
  if (!crowded()) return lane_count;
  std::size_t bytes = 0;
  for (const NodeId node : linked_) bytes += links_[node]->waiting_bytes(Lane::last_stop);
  return bytes >= crowded_bytes_ ? 1 : lane_count;
}

bool Exchange::has_credit(NodeId to) const {
  if (!view_ || !view_->alive(to) || crowded()) return false;
  const NodeId next = next_stop(to);
  const Link* link = links_[next].get();
  return link == nullptr || (!stalled(*link) && link->has_credit(lane_of(next, to)));
}

bool Exchange::crowded() const { return waiting_bytes_ >= crowded_bytes_; }

void Exchange::send(NodeId to, Topic topic, ByteView head, Body body) {
  TW_CHECK(to != self_ && head.size() + body.bytes.size() <= letter_bytes_max);
  now_ = platform_.clock.now();
  if (view_->alive(to)) routes_.count_stream(to, body.bytes.size(), topic == Topic::particles);
  route({static_cast<std::uint32_t>(head.size() + body.bytes.size()), self_, to, topic}, head, body);
}

void Exchange::route(Envelope envelope, ByteView head, Body body) {
  if (!view_->alive(envelope.to)) return;
  if (waiting_bytes_ >= dropped_when_crowded * crowded_bytes_) {
    if (dropped_.add(1, now_))
      platform_.log.info("dropped letters, since too many wait to be sent; {} so far", dropped_.count());
    return;
  }
  const NodeId next = envelope.from == self_ ? next_stop(envelope.to) : envelope.to;
  if (next != envelope.to) relays_until_ = now_ + answer_time_max;
  Link& link = link_to(next);
  const Duration delay = delay_of(envelope.topic, next);
  link.add(lane_of(next, envelope.to), envelope, head, body, now_, now_ + delay);
  waiting_bytes_ += sizeof envelope + envelope.size;
  if (link.has_full_batch() && !link.broken()) flush(link);
  wake_by(link.due());
}

void Exchange::reroute(Link& link) {
  waiting_bytes_ -= link.waiting_bytes();
  for (const Bytes& batch : link.withdraw())
    for_each_letter(batch, [&](const Envelope& envelope, ByteView letter) { route(envelope, {}, letter); });
}

void Exchange::flush(Link& link, bool probe) {
  frames_paid_at_ =
      std::min(std::max(frames_paid_at_, now_) + batch_delay_ / 2, now_ + quiet_memory * batch_delay_);
  waiting_bytes_ -= link.waiting_bytes();
  for (auto& [head, pieces] : link.flush(self_, load_, probe, now_))
    if (!platform_.network.send_pieces(link.peer(), platform::Channel::exchange, std::move(head),
                                       std::move(pieces)))
      link.mark_broken();
  waiting_bytes_ += link.waiting_bytes();
  wake_by(now_ + patrol_period);
}

void Exchange::hurry(bool results_too) {
  now_ = platform_.clock.now();
  for (const NodeId node : linked_) {
    Link& link = *links_[node];
    // Any other link would get an empty frame each time that a thread falls idle.
    if (!link.can_send() || !(results_too || link.has_urgent_letters())) continue;
    // Even so, a link carries a bounded number of frames a second.
    const Instant soonest = link.last_sent() + batch_delay_ / (routes_.is_heavy(node) ? 4 : 1);
    if (soonest <= now_)
      flush(link);
    else
      link.wake_by(soonest);
    wake_by(link.due());
  }
}

void Exchange::press() {
  now_ = platform_.clock.now();
  for (const NodeId node : linked_) {
    Link& link = *links_[node];
    if (!view_->alive(node) || link.oldest_undelivered() == Instant::max()) continue;
    if (link.waiting_bytes() > 0) flush(link);
    flush(link, true);
  }
}

void Exchange::on_frame(platform::Peer from, ByteView frame) {
  if (!view_ || frame.size() < sizeof(FrameHeader)) return;
  const auto header = load<FrameHeader>(frame.data());
  if (header.from >= view_->members.size() || header.from == self_) return;
  Link& link = link_to(header.from);
  if (link.peer() != from) return;
  now_ = platform_.clock.now();

  const Duration waited = stalled(link) || !link.ever_answered() ? 0ms : link.unanswered_for(now_);
  answer_time_ += (std::clamp(waited, answer_time_, answer_time_max) - answer_time_) / 8;
  link.hear(header, lanes_with_room(), now_);
  note_marks(header);

  for_each_letter(frame, [&](const Envelope& envelope, ByteView letter) {
    if (envelope.to != self_) {
      route(envelope, {}, letter);
    } else if (Reader* reader = readers_[static_cast<std::size_t>(envelope.topic)]) {
      reader->on_letter(envelope.from, letter);
    }
  });

  if (header.reply != FrameHeader::Reply::none)
    link.wake_by(now_ + (header.reply == FrameHeader::Reply::soon && !thrifty_ ? prompt_echo : leisure) *
                            batch_delay_);
  if (link.waiting_bytes() > 0 && link.due() == Instant::max()) link.wake_by(now_);  // it waited for credit
  if (link.owes_much_credit() || (link.has_full_batch() && !link.broken())) flush(link);
  wake_by(link.due());
}

void Exchange::on_broken(platform::Peer peer) {
  now_ = platform_.clock.now();
  const auto found = std::ranges::find(linked_, peer, [&](NodeId node) { return links_[node]->peer(); });
  if (found == linked_.end()) return;
  Link& link = *links_[*found];
  link.mark_broken();
  reroute(link);
  wake_by(now_ + patrol_period);
}

void Exchange::wake_by(Instant due) {
  if (due >= alarm_at_) return;
  alarm_at_ = due;
  alarm_->set(std::max(due - now_, Duration(0)));
}

void Exchange::on_alarm() {
  now_ = platform_.clock.now();
  alarm_at_ = Instant::min();  // set once, below
  if (now_ >= next_patrol_) patrol();
  Instant next = Instant::max();
  for (const NodeId node : linked_) {
    Link& link = *links_[node];
    // Those nearly due go too, which saves a wake-up.
    if (link.due() <= now_ + batch_delay_ / 8) flush(link);
    next = std::min(next, link.due());
    const bool unsettled = link.broken() || link.waiting_bytes() > 0 || link.unanswered_for(now_) > 0ms;
    if (unsettled && view_->alive(node)) next = std::min(next, next_patrol_);
  }
  alarm_at_ = Instant::max();
  wake_by(next);
}

// Frames can be lost, so a link that waits for an echo or for credit asks again.
void Exchange::patrol() {
  // It walks every link, and with long batch delays little has changed after one period.
  const auto periods = std::clamp<std::int64_t>(news_gap * batch_delay_ / patrol_period, 1, 4);
  answer_time_ = answer_time(now_);
  answer_time_ -= answer_time_ / answer_memory * periods;
  next_patrol_ = now_ + periods * patrol_period;
  routes_.review(periods, thrifty_);
  double backlogs_us = usual_backlog_us_, nodes = 1;
  for (const NodeId node : linked_) {
    const auto its = view_->present(node) ? backlog(node) : std::nullopt;
    if (!its || std::isinf(its->usual_us)) continue;
    backlogs_us += its->usual_us;
    ++nodes;
  }
  mean_backlog_us_ = backlogs_us / nodes;
  for (const NodeId node : std::vector(linked_)) {
    Link& link = *links_[node];
    if (!view_->alive(node)) continue;
    if (stalled(link)) reroute(link);
    const bool waits = link.broken() || link.waiting_bytes() > 0 || link.unanswered_for(now_) > 0ms;
    const platform::Backoff probes{patrol_period + (leisure + 2) * batch_delay_, between_probes_max,
                                   quick_probes};
    if (waits && now_ - link.last_sent() >= probes.after(link.unanswered_for(now_), self_ + node))
      flush(link, true);
  }
}

// A link that has other traffic carries the news for free. The others are told only of large changes.
void Exchange::set_load(const Load& load) {
  now_ = platform_.clock.now();
  const double elapsed = platform::seconds(now_ - std::exchange(load_set_, now_));
  const double kept = 1 / (1 + elapsed / (usual_memory * platform::seconds(batch_delay_)));
  if (load_.backlog_us != Load::full)
    usual_backlog_us_ = kept * usual_backlog_us_ + (1 - kept) * load_.backlog_us;
  load_ = load;
  load_.usual_backlog_us = static_cast<std::uint32_t>(usual_backlog_us_);
  if (thrifty_ || now_ < next_news_) return;
  next_news_ = now_ + batch_delay_;
  const std::uint64_t slack_us = 2 * batch_delay_ / 1us;
  for (const NodeId node : linked_) {
    Link& link = *links_[node];
    const std::uint64_t told = link.backlog_told_us(), is = load.backlog_us;
    if (!view_->alive(node) || std::max(told, is) <= 2 * std::min(told, is) + slack_us) continue;
    if (!routes_.is_direct(node) && now_ - link.last_heard() > 1s) continue;
    link.wake_by(std::max(now_, link.last_sent() + news_gap * batch_delay_));
    wake_by(link.due());
  }
}

void Exchange::add_work(NodeId to, std::uint32_t work_us) {
  if (routes_.is_direct(to)) link_to(to).add_work(work_us);
}

std::optional<Exchange::Backlog> Exchange::backlog(NodeId of) const {
  constexpr double no_room = std::numeric_limits<double>::infinity();
  if (of == self_) return Backlog{static_cast<double>(load_.backlog_us), usual_backlog_us_};
  const Link* link = links_[of].get();
  if (!view_->alive(of) || (link != nullptr && link->load().backlog_us == Load::full))
    return Backlog{no_room, no_room};
  if (!routes_.is_direct(of)) return std::nullopt;
  if (link == nullptr) return Backlog{};
  if (stalled(*link)) return Backlog{no_room, no_room};
  // A node that is late with its echo is not stepping either.
  const Duration late = link->unanswered_for(now_) - (leisure + 2) * batch_delay_ - answer_time_;
  const auto late_us = static_cast<double>(std::max<std::int64_t>(late / 1us, 0));
  // It tells of any large change, so its average has since moved towards what it last told.
  const double kept = std::exp(-platform::seconds(now_ - link->last_heard()) /
                               platform::seconds(usual_memory * batch_delay_));
  const double usual_us = kept * link->load().usual_backlog_us + (1 - kept) * link->load().backlog_us;
  return Backlog{static_cast<double>(link->backlog_us()) + late_us, usual_us + late_us};
}

Instant Exchange::delivered_until() const {
  Instant oldest = platform_.clock.now();
  for (const NodeId node : linked_) {
    const Link& link = *links_[node];
    const bool lost = platform_.network.reachability().has_given_up(link.peer());
    if (view_->alive(node) && !lost) oldest = std::min(oldest, link.oldest_undelivered());
  }
  return oldest;
}

// Patrols stop when no letters flow, and it must fade all the same.
Duration Exchange::answer_time(Instant now) const {
  const Duration unpatrolled = std::max<Duration>(now - next_patrol_ - answer_time_, 0s);
  return answer_time_ / (1 + unpatrolled / (answer_memory * patrol_period));
}

Duration Exchange::relay_time() const {
  return 50ms + (routes_.uses_gateways() ? 2 * leisure * batch_delay_ + 2 * answer_time(platform_.clock.now())
                                         : 0ms);
}

void Exchange::note_marks(const FrameHeader& header) {
  const Instant fresh = now_ - mark_life * batch_delay_;
  std::erase_if(marks_, [&](const HeardMark& old) { return old.from == header.from || old.at < fresh; });
  for (const Load::Mark& mark : header.load.marks)
    if (mark.tag != 0) marks_.push_back({now_, mark, header.from});
}

std::optional<std::uint32_t> Exchange::oldest_window_nearby(std::uint32_t tag) const {
  const Instant fresh = platform_.clock.now() - mark_life * batch_delay_;
  std::optional<std::uint32_t> oldest;
  // A deaf node goes on telling of a window that it will never leave.
  for (const auto& [at, mark, from] : marks_)
    if (mark.tag == tag && at >= fresh && (!oldest || mark.window < *oldest) && view_->alive(from))
      oldest = mark.window;
  return oldest;
}

std::optional<double> Exchange::mean_window_nearby(std::uint32_t tag) const {
  const Instant fresh = platform_.clock.now() - mark_life * batch_delay_;
  double sum = 0, count = 0;
  for (const auto& [at, mark, from] : marks_)
    if (mark.tag == tag && at >= fresh && view_->alive(from)) sum += mark.mean_window, ++count;
  return count > 0 ? std::optional(sum / count) : std::nullopt;
}

}  // namespace tidewright::exchange
