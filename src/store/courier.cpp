#include "store/courier.hpp"

#include <fmt/format.h>

#include "platform/backoff.hpp"

namespace tidewright::store {
namespace {

using Kind = Verdict::Kind;

constexpr std::uint32_t first_question_ticks = 2;
constexpr platform::Backoff questions{tick_interval, 8 * tick_interval, 4};
constexpr std::size_t slow_link_bytes_each_tick = MiB;
constexpr std::uint32_t slow_disk_ticks = 15;
constexpr double usual_ticks_max = 75;  // that failures alone can lead to
constexpr std::uint32_t shunned_question_ticks = 5;
constexpr std::uint32_t shunned_unasked_ticks_max = 50;
constexpr std::size_t few_refusers = 8, refusers_counted_max = 64, rest_ticks_each_refuser = 5;
constexpr std::size_t queued_bytes_max = 4 * MiB;

// No job has this key, so the answer speaks only of the disk.
constexpr ChunkKey no_chunk = {0, ~0u, ~0u};

}  // namespace

Courier::Courier(platform::Platform platform, Shelf& shelf, Listener listener)
    : platform_(platform),
      shelf_(shelf),
      listener_(std::move(listener)),
      later_(platform.clock),
      alarm_(platform.clock.alarm([this] { tick(); })) {}

void Courier::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  const auto old = std::exchange(view_, std::move(view));
  self_ = self;
  const auto gone = [&](NodeId node) {
    return !view_->alive(node) || view_->members[node].incarnation != old->members[node].incarnation;
  };
  std::erase_if(shunned_, [&](const auto& shunning) { return gone(shunning.first); });
  std::vector<Destination> stranded;
  for (const auto& [destination, delivery] : deliveries_) {
    if (gone(destination.first)) stranded.push_back(destination);
  }
  for (const Destination& destination : stranded) give_up(destination, "it is gone");
}

void Courier::deliver(Ticket ticket, SharedBytes chunk) {
  TW_CHECK(view_ && view_->alive(ticket.to));
  const auto [place, fresh] = deliveries_.try_emplace({ticket.to, ticket.key});
  if (!fresh && !(chunk && place->second.is_being_read)) return;
  place->second = {ticket, std::move(chunk)};
  place->second.chunk ? put(place->second) : ask(ticket);
  if (!alarm_->is_set()) alarm_->set(tick_interval);
}

bool Courier::usable(NodeId node) {
  const auto shunning = shunned_.find(node);
  if (shunning == shunned_.end()) return platform_.network.reaches(peer_of(node));
  shunning->second.unasked_ticks = 0;
  return false;
}

std::string Courier::complaints() const {
  constexpr std::size_t named_max = 3;
  std::vector<std::string> complaints;
  for (const auto& [node, shunning] : shunned_)
    complaints.push_back(fmt::format("node {} at {}: {}", node, view_->members[node].address, shunning.why));
  for (const auto& unreached : platform_.network.reachability().unreached())
    complaints.push_back(fmt::format("{}: it does not answer", unreached.address));
  const std::size_t named = std::min(complaints.size(), named_max);
  const std::string text = fmt::format("{}", fmt::join(std::span(complaints).first(named), "; "));
  return named < complaints.size() ? fmt::format("{}; and {} more", text, complaints.size() - named) : text;
}

Courier::Backlog Courier::backlog(NodeId node) const {
  Backlog found;
  for (auto at = deliveries_.lower_bound({node, {}}); at != deliveries_.end() && at->first.first == node;
       ++at)
    found = {found.chunks + 1, std::max(found.oldest_ticks, at->second.ticks)};
  return found;
}

void Courier::on_answer(const Answer& answer) {
  const Ticket& ticket = answer.ticket;
  if (!view_ || !view_->alive(ticket.to)) return;
  // Copies are counted by the view's disks, so another disk's word is worth nothing.
  if (answer.disk != view_->members[ticket.to].disk)
    return shun(ticket.to, "its disk is not the one in the view");

  const Kind kind = answer.verdict.kind;
  if (ticket.key == no_chunk) {
    const auto shunning = shunned_.find(ticket.to);
    if (shunning == shunned_.end()) return;
    if (kind == Kind::refused) shunning->second.why = answer.verdict.detail;
    if (kind == Kind::wanted) shunned_.erase(shunning);
    return;
  }

  const auto found = deliveries_.find({ticket.to, ticket.key});
  const bool ours = found != deliveries_.end() && found->second.ticket.fingerprint == ticket.fingerprint;
  if (kind == Kind::stored || kind == Kind::differs) {
    refusers_.erase(ticket.to);
    if (ours) {
      usual_ticks_ += (found->second.ticks - usual_ticks_) / 4;
      has_delivered_ |= ticket.to != self_;
      deliveries_.erase(found);
    }
    return listener_(ticket, answer.verdict);
  }
  if (!ours || ticket.attempt != found->second.ticket.attempt) return;
  if (kind == Kind::refused) {
    shun(ticket.to, answer.verdict.detail);
    // A disk that is over its quota soon offers itself again. Many such would use up all the time.
    refusers_.insert(ticket.to);
    if (refusers_.size() > few_refusers)
      shunned_.at(ticket.to).rest_ticks =
          rest_ticks_each_refuser * std::min(refusers_.size(), refusers_counted_max);
  }
  if (kind == Kind::wanted) put(found->second);
}

void Courier::on_broken(platform::Peer peer) {
  if (!view_ || platform_.network.reaches(peer)) return;
  std::vector<Destination> unreached;
  for (const auto& [destination, delivery] : deliveries_)
    if (peer_of(destination.first) == peer) unreached.push_back(destination);
  for (const Destination& destination : unreached) give_up(destination, "it does not answer");
}

void Courier::tick() {
  std::vector<Destination> unreached;
  std::map<NodeId, std::uint32_t> slow;  // and the ticks that each has had
  for (auto& [destination, delivery] : deliveries_) {
    const std::size_t travel_ticks = delivery.ticket.bytes / slow_link_bytes_each_tick;
    delivery.ticks = delivery.is_being_read ? 0 : delivery.ticks + 1;
    if (!platform_.network.reaches(peer_of(destination.first))) {
      unreached.push_back(destination);
    } else if (delivery.ticks > slow_disk_ticks + travel_ticks + 4 * usual_ticks_) {
      slow[destination.first] = delivery.ticks;
    } else if (delivery.ticks >= std::max(first_question_ticks, delivery.next_question)) {
      ask(delivery.ticket);
      delivery.next_question =
          delivery.ticks + questions.after(delivery.ticks * tick_interval, self_) / tick_interval;
    }
  }
  for (const Destination& destination : unreached) give_up(destination, "it does not answer");
  for (const auto& [node, ticks] : slow) {
    shun(node, "its disk is too slow");
    // If no delivery ends in time, the cause is this node's own link, and patience must grow all the same.
    if (node != self_ && !std::exchange(has_delivered_, false))
      usual_ticks_ = std::min(usual_ticks_ + (ticks - usual_ticks_) / 4, usual_ticks_max);
  }

  std::erase_if(shunned_,
                [](const auto& entry) { return entry.second.unasked_ticks > shunned_unasked_ticks_max; });
  for (auto& [node, shunning] : shunned_) {
    ++shunning.unasked_ticks;
    if (shunning.rest_ticks > 0 && --shunning.rest_ticks > 0) continue;
    if (shunning.ticks++ % shunned_question_ticks == 0)
      ask({.to = node, .key = no_chunk, .bytes = shunning.bytes});
  }
  if (!deliveries_.empty() || !shunned_.empty()) alarm_->set(tick_interval);
}

void Courier::ask(const Ticket& ticket) {
  if (ticket.to != self_) return void(send(platform_.network, peer_of(ticket.to), Ask{ticket}));
  later_([this, ticket] { answer_self(ticket, shelf_.ask(ticket)); });
}

void Courier::put(Delivery& delivery) {
  if (delivery.is_being_read) return;
  ++delivery.ticket.attempt;
  const Ticket ticket = delivery.ticket;
  if (!delivery.chunk) {
    delivery.is_being_read = true;
    return shelf_.read(ticket.key, [this, ticket](std::optional<Bytes> chunk) {
      const auto found = deliveries_.find({ticket.to, ticket.key});
      if (found == deliveries_.end() || found->second.chunk) return;
      if (!chunk) return give_up(found->first, "the chunk is no longer here");
      found->second.chunk = std::make_shared<const Bytes>(std::move(*chunk));
      found->second.is_being_read = false;
      put(found->second);
    });
  }
  if (ticket.to == self_) {
    return shelf_.put(ticket, SharedView(delivery.chunk),
                      [this, ticket](Verdict verdict) { answer_self(ticket, std::move(verdict)); });
  }
  // Behind a long queue goes only a question, and the chunk follows its answer.
  if (platform_.network.queued_on(peer_of(ticket.to), platform::Channel::store) > queued_bytes_max)
    return ask(ticket);
  send_chunk(platform_.network, peer_of(ticket.to), ticket, SharedView(delivery.chunk));
}

void Courier::answer_self(const Ticket& ticket, Verdict verdict) {
  on_answer({ticket, shelf_.log().disk().value_or(0), std::move(verdict)});
}

void Courier::shun(NodeId node, const std::string& why) {
  const std::vector<Destination> destinations = bound_for(node);
  if (destinations.empty()) return;
  platform_.log.debug("store: no copies go to node {} for now: {}", node, why);
  shunned_[node] = {.why = why, .bytes = deliveries_.at(destinations.front()).ticket.bytes};
  for (const Destination& destination : destinations) give_up(destination, why);
}

void Courier::give_up(Destination destination, const std::string& why) {
  const auto delivery = deliveries_.extract(destination);
  if (delivery)
    later_([this, ticket = delivery.mapped().ticket, why] { listener_(ticket, {Kind::refused, why}); });
}

std::vector<Courier::Destination> Courier::bound_for(NodeId node) const {
  std::vector<Destination> destinations;
  for (auto at = deliveries_.lower_bound({node, {}}); at != deliveries_.end() && at->first.first == node;
       ++at) {
    destinations.push_back(at->first);
  }
  return destinations;
}

platform::Peer Courier::peer_of(NodeId node) { return platform_.network.peer(view_->members[node].address); }

}  // namespace tidewright::store
