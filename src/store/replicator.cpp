#include "store/replicator.hpp"

#include "store/seeds.hpp"

namespace tidewright::store {
namespace {

constexpr std::uint32_t blocked_ticks_before_one_host = 8;
constexpr std::uint32_t blocked_ticks_reported = 10;
// When so many nodes have failed us the fault is general, and trying the rest would only cost sockets. If it
// lasts, more are tried by and by.
constexpr std::size_t shunned_at_first = 40, shunned_max = 256;
// Smaller chunks are not worth more connections.
constexpr std::size_t bulk_bytes = 256 * KiB;
constexpr std::uint32_t partners = 3, late_ticks = 2;

bool has(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

}  // namespace

Replicator::Replicator(platform::Clock& clock, Courier& courier, std::function<void()> changed)
    : courier_(courier), changed_(std::move(changed)), alarm_(clock.alarm([this] { tick(); })) {}

void Replicator::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  const auto old = std::exchange(view_, std::move(view));
  ring_ = Ring(*view_);
  self_ = self;
  for (auto& [key, pending] : pending_) {
    std::erase_if(pending.holders, [&](NodeId node) {
      return !view_->alive(node) || view_->members[node].incarnation != old->members[node].incarnation ||
             view_->members[node].disk != old->members[node].disk;
    });
  }
}

void Replicator::keep(SharedBytes chunk, std::function<void()> done, bool confirmed) {
  TW_CHECK(view_);
  const auto header = load<ChunkHeader>(chunk->data());
  Pending& pending = pending_[header.key];
  pending.chunk = std::move(chunk);
  pending.ticket = {
      .key = header.key, .fingerprint = header.fingerprint, .bytes = header.bytes, .confirmed = confirmed};
  pending.waiters.push_back(std::move(done));
  advance(pending);
  if (!alarm_->is_set()) alarm_->set(tick_interval);
}

void Replicator::stop(JobId job) {
  std::erase_if(pending_, [job](const auto& entry) { return entry.first.job == job; });
  std::erase_if(turns_, [job](const auto& entry) { return entry.first.first == job; });
  if (blocked_.erase(job) > 0) changed_();
}

void Replicator::on_verdict(const Ticket& ticket, const Verdict& verdict) {
  const auto found = pending_.find(ticket.key);
  if (found == pending_.end()) return;
  Pending& pending = found->second;
  std::erase(pending.trying, ticket.to);
  if (verdict.kind == Verdict::Kind::stored && ticket.fingerprint == pending.ticket.fingerprint &&
      !has(pending.holders, ticket.to)) {
    pending.holders.push_back(ticket.to);
  }
  advance(pending);
  settle(ticket.key);
}

SharedBytes Replicator::pending(ChunkKey key) const {
  const auto found = pending_.find(key);
  return found == pending_.end() ? nullptr : found->second.chunk;
}

// If this node is cut off from every other host or zone, any two disks let the shard go on. The
// coordinator counts them as one copy, and has the second holder pass the chunk on.
Spread Replicator::spread_for(const Pending& pending) const {
  return pending.blocked_ticks < blocked_ticks_before_one_host ? ring_.spread() : Spread();
}

// A shard keeps to one partner, so that inventories stay short. But it leaves one that is far behind, or the
// job would end by waiting for that.
NodeId Replicator::next_holder(const Pending& pending, std::span<const NodeId> planned) {
  // All of a job's seeds come through one node.
  const ChunkKey key = pending.ticket.key;
  const NodeId anchor = holds_seeds(load<ChunkHeader>(pending.chunk->data()).tally)
                            ? ring_.node_at(key.job + key.shard)
                            : self_;
  const auto in_turn = [&](std::uint32_t turn) {
    std::size_t passed_over = 0;
    const auto usable = [&](NodeId candidate) {
      if (passed_over < std::min(shunned_at_first + 2 * ticks_blocked_, shunned_max) &&
          courier_.usable(candidate))
        return true;
      ++passed_over;
      return false;
    };
    return ring_.next_holder(*view_, anchor, planned, usable, turn, spread_for(pending));
  };
  if (pending.ticket.bytes < bulk_bytes) return in_turn(0);
  const auto moved = turns_.find({key.job, key.shard});
  const std::uint32_t turn = moved == turns_.end() ? turn_of(key.shard) : moved->second;
  const NodeId usual = in_turn(turn);
  const Courier::Backlog backlog = courier_.backlog(usual);
  for (std::uint32_t later = 1; later < partners && backlog.oldest_ticks >= late_ticks; ++later) {
    const NodeId other = in_turn(turn + later);
    if (other == no_node || 2 * courier_.backlog(other).chunks + 1 >= backlog.chunks) continue;
    turns_[{key.job, key.shard}] = turn + later;
    return other;
  }
  return usual;
}

// Starts deliveries until those under way would be enough. False if they cannot be.
bool Replicator::advance(Pending& pending) {
  std::vector<NodeId> planned = pending.holders;
  planned.insert(planned.end(), pending.trying.begin(), pending.trying.end());
  while (!stored_twice(*view_, planned, spread_for(pending))) {
    const NodeId node = next_holder(pending, planned);
    if (node == no_node) return false;
    planned.push_back(node);
    pending.trying.push_back(node);
    pending.ticket.to = node;
    courier_.deliver(pending.ticket, pending.chunk);
  }
  return true;
}

void Replicator::settle(ChunkKey key) {
  const auto found = pending_.find(key);
  if (found == pending_.end()) return;
  if (!stored_twice(*view_, found->second.holders, spread_for(found->second))) return;
  const auto finished = pending_.extract(found);
  for (const auto& waiter : finished.mapped().waiters) waiter();
}

void Replicator::tick() {
  std::map<JobId, std::string> blocked;
  std::vector<ChunkKey> keys;
  for (auto& [key, pending] : pending_) {
    if (!advance(pending)) ++pending.blocked_ticks;
    if (pending.blocked_ticks >= blocked_ticks_reported && !blocked.contains(key.job)) {
      // Between two tries there may be no complaint, though nothing has changed.
      const bool stands = courier_.complaints().empty() && blocked_.contains(key.job);
      blocked[key.job] = stands ? blocked_[key.job] : reason();
    }
    keys.push_back(key);
  }
  if (!blocked.empty()) ++ticks_blocked_;
  if (blocked != blocked_) {
    blocked_ = std::move(blocked);
    changed_();
  }
  if (!pending_.empty()) alarm_->set(tick_interval);
  // A new view may have made two copies on one host enough.
  for (const ChunkKey key : keys) settle(key);
}

std::string Replicator::reason() const {
  const std::string complaints = courier_.complaints();
  if (complaints.empty()) return "results need two disks, and too few nodes are up: start another node";
  return "results cannot be stored on two disks (" + complaints +
         "): free disk space, delete a job, or mend or add nodes";
}

}  // namespace tidewright::store
