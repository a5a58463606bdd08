#include "supply/range_relay.hpp"

#include <xxhash.h>

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;
using platform::Channel;
using platform::Peer;

constexpr platform::Duration look_period = 100ms, relaying_look_period = 10ms;
// Time is counted in ticks, so that our own pause is not held against a joiner.
constexpr platform::Duration tick = 250ms, avoided_for = 5s;
constexpr int ticks_max = 8;
constexpr std::size_t link_bytes_max = 16 * MiB;
constexpr Peer here = ~Peer{0};

}  // namespace

RangeRelay::RangeRelay(platform::Platform platform, const Settings& settings)
    : platform_(platform),
      joiner_(platform, std::min(settings.memory_bytes / 32, 64 * MiB), *this),
      alarm_(platform.clock.alarm([this] { look(); })),
      ticker_(platform.clock.alarm([this] { on_tick(); })) {}

RangeRelay::~RangeRelay() {
  for (auto& [id, job] : jobs_) job.shelf->line.take_orders(false);
}

void RangeRelay::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  const auto before = std::exchange(view_, std::move(view));
  self_ = self;
  std::erase_if(sent_, [&](const auto& entry) { return view_->has_lost(entry.second.joiner, *before); });
}

void RangeRelay::open(const std::shared_ptr<Shelf>& shelf) {
  if (!platform::is_url(field::Slabs(shelf->field(), {}).file().path)) return;
  // A late answer to this node's last life must fit nothing.
  if (next_ticket_ == 0) next_ticket_ = platform_.random() / 2;
  jobs_.emplace(shelf->id, Job{shelf});
  alarm_->set(look_period);
}

void RangeRelay::close(JobId id) {
  const auto job = jobs_.extract(id);
  if (!job) return;
  job.mapped().shelf->line.take_orders(false);
  std::erase_if(sent_, [&](const auto& entry) { return entry.second.job == id; });
  joiner_.close(id);
}

bool RangeRelay::take(Peer from, Message& message, ByteView rest) {
  if (RangeAsk* ask = std::get_if<RangeAsk>(&message))
    on_ask(from, std::move(*ask));
  else if (const RangeAnswer* answered = std::get_if<RangeAnswer>(&message))
    on_answer(answered->range, platform_.network.keep(rest));
  else if (const RangesHeld* held = std::get_if<RangesHeld>(&message))
    on_held(*held);
  else
    return false;
  return true;
}

// An asker that takes nothing must not fill our memory. It will find out.
void RangeRelay::answer(Peer asker, Ticket range, SharedView bytes) {
  if (asker == here) return on_answer(range, std::move(bytes));
  if (platform_.network.queued_on(asker, Channel::wind) < link_bytes_max)
    platform_.network.send_pieces(asker, Channel::wind, wire::encode(Message{RangeAnswer{range}}),
                                  {std::move(bytes)});
}

void RangeRelay::reassure(Peer asker, RangesHeld held) {
  if (asker == here) return on_held(held);
  platform_.network.send(asker, Channel::wind, wire::encode(Message{std::move(held)}));
}

void RangeRelay::on_ask(Peer from, RangeAsk ask) {
  const auto job = jobs_.find(ask.job);
  joiner_.on_ask(from, std::move(ask), job != jobs_.end() ? job->second.shelf : nullptr);
}

void RangeRelay::on_answer(Ticket range, SharedView bytes) {
  const auto sent = sent_.extract(range);
  if (!sent) return;
  if (Order& order = *sent.mapped().order; bytes.size() == order.range.bytes)
    order.meet(std::move(bytes));
  else
    avoided_until_[sent.mapped().joiner] = platform_.clock.now() + avoided_for;
}

void RangeRelay::on_held(const RangesHeld& held) {
  for (const Ticket range : held.ranges)
    if (const auto sent = sent_.find(range); sent != sent_.end()) sent->second.ticks = 0;
}

void RangeRelay::send(Job& job, std::vector<std::unique_ptr<Order>> orders) {
  const auto can_join = [this](NodeId node) { return view_->present(node) && !avoided_until_.contains(node); };
  std::map<std::pair<NodeId, std::string>, RangeAsk> asks;
  for (std::unique_ptr<Order>& order : orders) {
    const auto& [member, file, object, offset, bytes] = order->range;
    const std::uint64_t hash =
        XXH3_64bits_withSeed(object.path.data(), object.path.size(), offset / joined_region_bytes);
    const NodeId joiner = job.readers.drawn_for(member, hash, *view_, can_join);
    if (joiner == no_node) continue;
    RangeAsk& ask = asks.try_emplace({joiner, object.path}, RangeAsk{job.shelf->id, file, object}).first->second;
    if (ask.object != object) continue;
    ask.ranges.push_back({next_ticket_, offset, bytes});
    sent_.emplace(next_ticket_++, Sent{job.shelf->id, joiner, std::move(order)});
  }
  for (auto& [name, ask] : asks) {
    const NodeId joiner = name.first;
    if (joiner == self_)
      on_ask(here, std::move(ask));
    else if (!platform_.network.send(platform_.network.peer(view_->members[joiner].address), Channel::wind,
                                     wire::encode(Message{ask})))
      for (const RangeAsk::Range& range : ask.ranges) on_answer(range.ticket, {});
  }
  if (!sent_.empty() && !ticker_->is_set()) ticker_->set(tick);
}

void RangeRelay::look() {
  const platform::Instant now = platform_.clock.now();
  std::erase_if(avoided_until_, [&](const auto& entry) { return entry.second <= now; });
  bool is_relaying = false;
  for (auto& [id, job] : jobs_) {
    StoreLine& line = job.shelf->line;
    const bool is_limited = line.gauge().limits_requests(now);
    if (is_limited && !line.is_relaying())
      platform_.log.info("the store of job {:016x} limits requests, so nodes join their ranges", id);
    send(job, line.take_orders(is_limited));
    is_relaying |= is_limited;
  }
  if (!jobs_.empty()) alarm_->set(is_relaying ? relaying_look_period : look_period);
}

void RangeRelay::on_tick() {
  std::vector<Ticket> lost;
  for (auto& [range, sent] : sent_)
    if (++sent.ticks > ticks_max) lost.push_back(range);
  for (const Ticket range : lost) on_answer(range, {});
  if (!sent_.empty()) ticker_->set(tick);
}

}  // namespace tidewright::supply
