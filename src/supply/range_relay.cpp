#include "supply/range_relay.hpp"

#include <xxhash.h>

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;
using platform::Channel;
using platform::Peer;

constexpr platform::Duration look_period = 100ms, relaying_look_period = 5ms;
// Time is counted in ticks, so that our own pause is not held against another node.
constexpr platform::Duration tick = 250ms, avoided_for = 5s;
constexpr int joiner_ticks_max = 8, lender_ticks_max = 4;
constexpr std::size_t link_bytes_max = 16 * MiB;
constexpr Peer here = ~Peer{0};

bool lies_in_one_region(const RangeAsk::Range& range, const platform::Object& object) {
  return range.bytes > 0 && range.offset <= object.bytes && range.bytes <= object.bytes - range.offset &&
         range.bytes <= region_bytes - range.offset % region_bytes;
}

}  // namespace

RangeRelay::RangeRelay(platform::Platform platform, std::function<void(std::size_t)> on_bytes)
    : platform_(platform),
      on_bytes_(std::move(on_bytes)),
      joiner_(platform, *this),
      lender_(platform.background, *this),
      alarm_(platform.clock.alarm([this] { look(); })),
      ticker_(platform.clock.alarm([this] { on_tick(); })) {}

RangeRelay::~RangeRelay() {
  for (auto& [id, job] : jobs_) job.shelf->line.close();
}

void RangeRelay::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  const auto before = std::exchange(view_, std::move(view));
  self_ = self;
  std::erase_if(sent_, [&](const auto& entry) { return view_->has_lost(entry.second.node, *before); });
}

void RangeRelay::open(const std::shared_ptr<Shelf>& shelf) {
  if (!platform::is_url(field::Slabs(shelf->field(), {}).file().path)) return;
  // A late answer to this node's last life must fit nothing.
  if (next_ticket_ == 0) next_ticket_ = platform_.random() / 2;
  jobs_.emplace(shelf->id, Job{shelf});
  look();
}

void RangeRelay::close(JobId id) {
  const auto job = jobs_.extract(id);
  if (!job) return;
  job.mapped().shelf->line.close();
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
void RangeRelay::answer(Peer asker, Ticket range, std::vector<SharedView> pieces) {
  if (asker == here) {
    Bytes all;
    for (const SharedView& piece : pieces) append(all, piece.view());
    on_answer(range, SharedView(std::move(all)));
  } else if (platform_.network.queued_on(asker, Channel::wind) < link_bytes_max) {
    platform_.network.send_pieces(asker, Channel::wind, wire::encode(Message{RangeAnswer{range}}),
                                  std::move(pieces));
  }
}

void RangeRelay::reassure(Peer asker, RangesHeld held) {
  if (asker == here) return on_held(held);
  platform_.network.send(asker, Channel::wind, wire::encode(Message{std::move(held)}));
}

void RangeRelay::on_ask(Peer from, RangeAsk ask) {
  const auto job = jobs_.find(ask.job);
  const bool is_known =
      job != jobs_.end() && belongs_to(ask.object, job->second.shelf->field().files, ask.file);
  std::erase_if(ask.ranges, [&](const RangeAsk::Range& range) {
    if (!is_known || !lies_in_one_region(range, ask.object))
      answer(from, range.ticket, {});
    else if (ask.from_disk)
      lender_.on_ask(from, ask, range, job->second.shelf);
    else
      return false;
    return true;
  });
  if (!ask.ranges.empty()) joiner_.on_ask(from, ask, job->second.shelf);
}

void RangeRelay::on_answer(Ticket range, SharedView bytes) {
  const auto sent = sent_.find(range);
  if (sent == sent_.end()) return;
  Order& order = *sent->second.order;
  if (bytes.size() != order.range.bytes && !order.range.from_disk) return give_up(range);
  order.meet(std::move(bytes));
  sent_.erase(sent);
}

void RangeRelay::give_up(Ticket range) {
  avoided_until_[sent_.extract(range).mapped().node] = platform_.clock.now() + avoided_for;
}

void RangeRelay::on_held(const RangesHeld& held) {
  for (const Ticket range : held.ranges)
    if (const auto sent = sent_.find(range); sent != sent_.end()) sent->second.ticks = 0;
}

NodeId RangeRelay::node_for(const Job& job, const Order::Range& range) const {
  if (range.from_disk) {
    const NodeId owner =
        job.readers.of(range.slab, *view_, {}, [this](NodeId node) { return view_->alive(node); });
    const NodeId other = owner != self_ ? owner : job.readers.of(range.slab, *view_, {}, self_);
    return avoided_until_.contains(other) ? no_node : other;
  }
  const std::string& path = range.object.path;
  return job.readers.drawn_for(
      range.slab.member, XXH3_64bits_withSeed(path.data(), path.size(), range.offset / region_bytes), *view_,
      [this](NodeId node) { return view_->present(node) && !avoided_until_.contains(node); });
}

void RangeRelay::send(Job& job, std::vector<std::unique_ptr<Order>> orders) {
  std::map<std::tuple<NodeId, std::string, bool>, RangeAsk> asks;
  for (std::unique_ptr<Order>& order : orders) {
    const auto& [slab, file, object, offset, bytes, from_disk] = order->range;
    const NodeId node = node_for(job, order->range);
    if (node == no_node) continue;
    RangeAsk& ask =
        asks.try_emplace({node, object.path, from_disk}, RangeAsk{job.shelf->id, file, object, from_disk})
            .first->second;
    if (ask.object != object) continue;
    ask.ranges.push_back({next_ticket_, offset, bytes});
    sent_.emplace(next_ticket_++, Sent{job.shelf->id, node, std::move(order)});
  }
  for (auto& [name, ask] : asks) {
    const NodeId node = std::get<NodeId>(name);
    if (node == self_)
      on_ask(here, std::move(ask));
    else if (!platform_.network.send(platform_.network.peer(view_->members[node].address), Channel::wind,
                                     wire::encode(Message{ask})))
      for (const RangeAsk::Range& range : ask.ranges) give_up(range.ticket);
  }
  if (!sent_.empty() && !ticker_->is_set()) ticker_->set(tick);
}

void RangeRelay::look() {
  const platform::Instant now = platform_.clock.now();
  std::erase_if(avoided_until_, [&](const auto& entry) { return entry.second <= now; });
  bool is_relaying = false;
  for (auto& [id, job] : jobs_) {
    StoreLine& line = job.shelf->line;
    const bool was_joining = line.is_joining();
    send(job, line.take_orders());
    if (line.is_joining() && !was_joining)
      platform_.log.info("job {:016x}: its store limits requests, so nodes join their ranges", id);
    is_relaying |= line.is_joining() || line.borrows();
  }
  if (std::exchange(bytes_told_, joiner_.bytes()) != joiner_.bytes()) on_bytes_(bytes_told_);
  if (!jobs_.empty()) alarm_->set(is_relaying ? relaying_look_period : look_period);
}

void RangeRelay::on_tick() {
  std::vector<Ticket> lost;
  for (auto& [range, sent] : sent_)
    if (++sent.ticks > (sent.order->range.from_disk ? lender_ticks_max : joiner_ticks_max))
      lost.push_back(range);
  for (const Ticket range : lost) give_up(range);
  if (!sent_.empty()) ticker_->set(tick);
}

}  // namespace tidewright::supply
