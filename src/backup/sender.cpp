#include "backup/sender.hpp"

#include <fmt/format.h>

#include "platform/backoff.hpp"

namespace tidewright::backup {
namespace {

using namespace std::chrono_literals;
using platform::Duration;
using Kind = store::Verdict::Kind;

constexpr std::size_t pending_max = 1024, pending_bytes_min = 256 * KiB, pending_bytes_max = 24 * MiB;
constexpr Duration swept_every = 10ms, asked_after = 500ms, asked_again_after = 30ms;
constexpr Duration delivery_time_max = 15s, looked_every = 1s, patience = 30s, window_time = 1s;
constexpr platform::Backoff silence_borne{3s, 12s}, questions{asked_after, 2s, 2};

}  // namespace

Sender::Sender(client::Client& client, JobId job, std::stop_token stop)
    : StoreChannel(client.connection().clock(), client.connection().network()),
      client_(client),
      job_(job),
      stop_(std::move(stop)) {}

// Nodes that were shunned get another chance.
Result<> Sender::look_around() {
  Result<membership::View> view = client_.view();
  TW_TRY(view);
  for (auto& [key, pending] : pending_) {
    std::erase_if(pending.holders, [&](NodeId node) { return view->has_lost(node, view_); });
    std::erase_if(pending.deliveries, [&](const auto& each) { return !view->alive(each.first); });
  }
  view_ = std::move(*view);
  ring_ = store::Ring(view_);
  shunned_.clear();
  looked_at_ = waited_;
  return {};
}

void Sender::put(Pending& pending, NodeId node) {
  Delivery& delivery = pending.deliveries.try_emplace(node, Delivery{waited_}).first->second;
  pending.ticket.to = node;
  pending.ticket.attempt = ++delivery.attempt;
  const bool is_sent = store::send_chunk(network_, peer_of(node), pending.ticket, pending.chunk);
  delivery.due = waited_ + (is_sent ? asked_after : asked_again_after);
}

std::size_t Sender::window_bytes() {
  while (!lately_stored_.empty() &&
         (waited_ - lately_stored_.front().first > window_time || lately_stored_.size() > pending_max * 16)) {
    lately_stored_bytes_ -= lately_stored_.front().second;
    lately_stored_.pop_front();
  }
  return std::min(pending_bytes_min + lately_stored_bytes_, pending_bytes_max);
}

// False if the deliveries under way cannot be enough.
bool Sender::advance(Pending& pending) {
  std::vector<NodeId> planned = pending.holders;
  for (auto& [node, delivery] : pending.deliveries) {
    const Duration since = std::max(delivery.began, moved_at_[node]);
    const bool is_silent = waited_ - std::max(since, heard_at_[node]) > silence_borne.after(silences_, node);
    if (is_silent && !shunned_.contains(node)) ++silences_;
    if (is_silent || waited_ - since > delivery_time_max) shunned_.insert(node);
    if (shunned_.contains(node)) continue;
    planned.push_back(node);
    if (delivery.due > waited_) continue;
    if (network_.is_leaving(peer_of(node))) moved_at_[node] = stored_at_ = waited_;
    delivery.due = waited_ + questions.after(++delivery.questions, node);
    pending.ticket.to = node;
    pending.ticket.attempt = delivery.attempt;
    store::send(network_, peer_of(node), store::Ask{pending.ticket});
  }
  std::erase_if(pending.deliveries, [this](const auto& each) { return shunned_.contains(each.first); });
  const std::uint32_t shard = pending.ticket.key.shard;
  while (!store::stored_twice(view_, planned, ring_.spread())) {
    const NodeId node = ring_.next_holder(
        view_, ring_.node_at(job_ / 2 + shard), planned,
        [this](NodeId each) { return !shunned_.contains(each) && !view_.members[each].has_useless_disk; },
        store::turn_of(shard));
    if (node == no_node) return false;
    planned.push_back(node);
    put(pending, node);
  }
  return true;
}

void Sender::on_message(platform::Peer, store::Message message) {
  const auto* answer = std::get_if<store::Answer>(&message);
  if (answer == nullptr || !view_.alive(answer->ticket.to)) return;
  const NodeId node = answer->ticket.to;
  heard_at_[node] = waited_;
  const auto found = pending_.find(answer->ticket.key);
  if (found == pending_.end()) return;
  Pending& pending = found->second;
  if (answer->verdict.kind == Kind::stored) {
    pending.deliveries.erase(node);
    if (std::ranges::count(pending.holders, node) == 0) pending.holders.push_back(node);
    if (!store::stored_twice(view_, pending.holders, ring_.spread())) return;
    pending_bytes_ -= pending.chunk.size();
    lately_stored_bytes_ += lately_stored_.emplace_back(waited_, pending.chunk.size()).second;
    silences_ = 0;
    pending_.erase(found);
    stored_at_ = waited_;
    return;
  }
  const auto delivery = pending.deliveries.find(node);
  if (delivery == pending.deliveries.end() || delivery->second.attempt != answer->ticket.attempt) return;
  if (answer->verdict.kind == Kind::wanted) return put(pending, node);
  delivery->second.due = waited_ + asked_again_after;
  if (answer->verdict.kind == Kind::wait) return;
  shunned_.insert(node);
  complaint_ = fmt::format("{}: {}", view_.members[node].address, answer->verdict.detail);
}

void Sender::on_broken(platform::Peer peer) {
  for (const auto& [node, heard_at] : heard_at_)
    if (view_.alive(node) && peer_of(node) == peer) shunned_.insert(node);
}

Result<> Sender::wait_until_below(std::size_t chunks, std::size_t bytes) {
  platform::Clock& clock = client_.connection().clock();
  const auto is_below = [&] { return pending_.size() < chunks && pending_bytes_ < bytes; };
  while (!is_below()) {
    if (stop_.stop_requested()) return unavailable("it is stopping");
    if (waited_ - stored_at_ > patience) {
      if (complaint_.empty()) return unavailable("too few nodes answer to store its results on two disks");
      return bad_input(
          fmt::format("its results cannot be stored on two disks ({}): free disk space, delete a job, or "
                      "mend or add nodes",
                      complaint_));
    }
    if (waited_ - swept_at_ >= swept_every) {
      swept_at_ = waited_;
      bool is_blocked = false;
      for (auto& [key, pending] : pending_) is_blocked |= !advance(pending);
      if (is_blocked && waited_ - looked_at_ > looked_every) TW_TRY(look_around());
    }
    const platform::Instant before = clock.now();
    client_.connection().run_until(is_below, swept_every);
    waited_ += std::min<Duration>(clock.now() - before, asked_after);  // this process may have been paused
  }
  return {};
}

Result<> Sender::add(SharedView chunk) {
  if (ring_.size() == 0) TW_TRY(look_around());
  if (load<store::ChunkHeader>(chunk.view().data()).key.job != job_)
    chunk = SharedView(store::with_job(chunk.view(), job_));
  const auto header = load<store::ChunkHeader>(chunk.view().data());
  pending_bytes_ += chunk.size();
  advance(
      pending_[header.key] = {
          std::move(chunk),
          {.key = header.key, .fingerprint = header.fingerprint, .bytes = header.bytes, .confirmed = true}});
  return wait_until_below(pending_max, window_bytes());
}

}  // namespace tidewright::backup
