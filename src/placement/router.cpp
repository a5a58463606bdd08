#include "placement/router.hpp"

#include <cmath>

#include "job/plan.hpp"

#include "placement/owners.hpp"
#include "placement/shedding.hpp"

namespace tidewright::placement {
namespace {

constexpr double load_share_max = 0.05;  // like fetch_share_max, for a brick that is generated
// A crowd enters a brick a part at a time. If each part had to pay for the brick, all would leave their node.
constexpr double inflow_windows = 2;

// How much busier than this node an owner must be for particles to stay, in rounds: the time in which a node
// visits each of its particles once. The first to stay in a window cost a load, and a passing backlog is not
// worth that.
constexpr double margin_if_kept = 0.25, margin_to_keep = 1.0;

// A node steals when it has this part of another's backlog. Where bricks have owners, the late hold the
// others back, so it does not wait to run out.
constexpr double thief_share = 0.25, thief_share_with_owners = 0.6;
constexpr double stolen_share = 0.33;  // of the difference
constexpr double theft_loads_min = 4;  // the stolen work, over what the thief must load
constexpr std::size_t victims_compared = 4;

constexpr std::size_t stand_ins = 16;  // share the block of a lost node until the next cut
constexpr std::size_t dealt_min = 32;  // particles; fewer are not worth a message of their own
constexpr std::size_t streams_max = 1 << 16;

double lasting_us(exchange::Exchange::Backlog backlog) { return (backlog.now_us + 3 * backlog.usual_us) / 4; }

}  // namespace

Router::Router(const job::Job& job, const exchange::Exchange& exchange, std::mt19937_64& random,
               double load_us)
    : job_(job), exchange_(exchange), random_(random), load_us_(load_us) {}

void Router::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  view_ = std::move(view);
  self_ = self;
  pools_ = Pools(job_, *view_, joined_, sector_);
}

void Router::set_pools(const std::vector<std::uint32_t>& joined, job::Sector sector) {
  if (joined_ == joined && sector_ == sector) return;
  joined_ = joined;
  sector_ = sector;
  pools_ = Pools(job_, *view_, joined_, sector_);
}

void Router::set_cut(job::Cut cut) {
  const auto shared = std::make_shared<const job::Cut>(std::move(cut));
  std::erase_if(cuts_, [&](const auto& entry) { return entry.second->pool == shared->pool; });
  for (const auto& [member, tree] : shared->trees) cuts_[member] = shared;
  if (shared->pool != own_pool()) return;
  is_passed_over_ = std::ranges::binary_search(shared->passed_over, self_);
  streams_.clear();
  strays_ = 0;
}

std::uint32_t Router::cut_version(std::uint32_t member) const {
  const auto cut = cuts_.find(member);
  return cut == cuts_.end() ? 0 : cut->second->version;
}

std::map<std::uint32_t, job::Ownership> Router::ownerships() const {
  std::map<std::uint32_t, job::Ownership> all;
  for (const auto& [member, cut] : cuts_) all[member] = tree_of(member).owners;
  return all;
}

std::span<const Share> Router::owners_of(const Batch& batch) {
  if (!has_blocks(batch.member)) return {};
  const job::Cut::Tree& tree = tree_of(batch.member);
  const job::BrickGrid& grid = job_.plan.grid;
  if (!grid.has_owners() || is_shed(batch)) {
    find_owners(grid, tree, batch.brick, owners_);
    return owners_;
  }
  const auto can_own = [this, &cut = *cuts_.at(batch.member)](NodeId node) {
    return view_->present(node) && !std::ranges::binary_search(cut.passed_over, node);
  };
  const NodeId owner = owner_of(grid, batch.member, middle_of(job_.plan, batch.brick), tree.owners, can_own);
  owners_.assign(owner == no_node ? 0 : 1, {owner, 1});
  return owners_;
}

// Where bricks have owners, a slow node would hold the others back until the next cut.
bool Router::can_step(NodeId node) const {
  return job_.plan.grid.has_owners() ? view_->present(node) : view_->alive(node);
}

bool Router::is_left_out(std::uint32_t member) const {
  if (!has_blocks(member)) return false;
  return job_.plan.grid.has_owners()
             ? is_passed_over_ || !can_step(self_) || cuts_.at(member)->pool != own_pool()
             : std::ranges::count(tree_of(member).nodes, self_) == 0;
}

exchange::Exchange::Backlog Router::backlog_of(NodeId node) const {
  constexpr double no_room = std::numeric_limits<double>::infinity();
  if (!view_->alive(node)) return {no_room, no_room};
  return exchange_.backlog(node).value_or(exchange::Exchange::Backlog{});
}

// A difference of much less than a batch delay is not worth acting on, whatever a round takes.
double Router::round_us() const {
  return std::max(exchange_.mean_backlog_us(), platform::seconds(exchange_.batch_delay()) * 1e6 / 2);
}

// Its neighbours in the tree, who have some of its wind. If every home kept its own part, all would load it.
NodeId Router::stand_in_for(NodeId lost, std::uint32_t member) {
  const std::span<const NodeId> nodes = tree_of(member).nodes;
  if (nodes.empty()) return self_;  // nothing is shed
  const std::size_t count = std::min<std::size_t>(stand_ins, nodes.size());
  const std::size_t place = std::ranges::find(nodes, lost) - nodes.begin();
  const std::size_t first = std::min(place - std::min(place, count / 2), nodes.size() - count);
  const std::size_t drawn = random_() % count;
  for (std::size_t turn = 0; turn < count; ++turn)
    if (const NodeId node = nodes[first + (drawn + turn) % count]; can_step(node)) return node;
  return self_;
}

// A crowd may have moved into a brick since the reports, and would bury its owner.
bool Router::is_unforeseen_crowd(const Batch& batch) const {
  return job_.plan.grid.has_owners() && has_blocks(batch.member) && !is_left_out(batch.member) &&
         batch.work_us * fetch_share_max >= load_us_ && !is_shed(batch) &&
         !std::ranges::binary_search(tree_of(batch.member).recalled, batch.brick);
}

std::span<const Router::Part> Router::deal(const Batch& batch, bool is_displaced) {
  parts_.clear();
  if (is_displaced && is_unforeseen_crowd(batch)) return parts_ = {{self_, batch.particles}};
  const std::size_t lots = std::max<std::size_t>(batch.particles / dealt_min, 1);
  // Rounding from a random offset gives each owner its share on average, however small the batch.
  double end = std::uniform_real_distribution()(random_);
  std::size_t dealt = 0, kept = batch.particles;
  for (const auto [node, share] : owners_of(batch)) {
    end += share * static_cast<double>(lots);
    const std::size_t until = std::min(static_cast<std::size_t>(end), lots) * batch.particles / lots;
    if (until <= dealt) continue;
    const std::size_t particles = until - std::exchange(dealt, until);
    const NodeId taker = can_step(node) ? node : stand_in_for(node, batch.member);
    if (taker == self_ || std::isinf(backlog_of(taker).now_us)) continue;
    parts_.push_back({taker, particles});
    kept -= particles;
  }
  if (kept > 0) parts_.push_back({self_, kept});
  return parts_;
}

Router::Stream& Router::count(const Batch& batch) {
  if (streams_.size() >= streams_max) streams_.clear();
  Stream& stream = streams_[std::uint64_t{batch.member} << 32 | batch.brick];
  if (batch.window > stream.window) {
    const bool follows = batch.window == stream.window + 1;
    stream = {batch.window, 0, follows ? stream.work_us : 0, false, follows && stream.kept};
  }
  stream.work_us += batch.work_us;
  return stream;
}

// A crowd that is sent here, by a cut or a theft, is meant to stay.
void Router::note_arrival(const Batch& batch) {
  count(batch).kept |= job_.plan.grid.has_owners() && batch.work_us >= load_us_;
}

NodeId Router::draw(std::span<const Share> owners) {
  if (owners.size() == 1) return owners.front().node;
  double left = std::uniform_real_distribution()(random_);
  for (const auto [node, share] : owners)
    if ((left -= share) < 0) return node;
  return owners.back().node;
}

NodeId Router::choose(const Batch& batch, const Here& here) {
  const std::span<const Share> owners = owners_of(batch);
  if (owners.empty()) return self_;
  if (!can_step(self_)) {
    const NodeId owner = draw(owners);
    return can_step(owner) && !std::isinf(backlog_of(owner).now_us) ? owner
                                                                    : stand_in_for(owner, batch.member);
  }
  if (std::ranges::count(owners, self_, &Share::node) > 0) return self_;

  Stream& stream = count(batch);
  const auto keep = [&] {
    if (!std::exchange(stream.kept, true)) ++strays_;
    return self_;
  };
  const bool may_load = stream.kept || here.has_room;
  const bool is_fetched = job_.plan.grid.has_owners();
  const double work_us = std::max(stream.work_us, stream.work_before_us);
  // A shed brick is hot. If every node with a few of its particles fetched it, its owner would hold them all
  // up.
  const bool may_join = !is_fetched || !is_shed(batch) || stream.kept || stream.kept_before;
  if (may_load && may_join &&
      work_us * (is_fetched ? inflow_windows * fetch_share_max : load_share_max) >= load_us_)
    return keep();

  const NodeId one = draw(owners), other = draw(owners);
  const NodeId owner = one == other || backlog_of(one).now_us <= backlog_of(other).now_us ? one : other;
  const exchange::Exchange::Backlog theirs = backlog_of(owner);
  if (std::isinf(theirs.now_us) || !can_step(owner)) return keep();
  // The wind for so few would burden the owner and its link more than they do.
  if (is_fetched && work_us < load_us_) return owner;
  if (!exchange_.has_credit(owner)) return keep();
  if (stream.kept) return theirs.now_us > here.backlog_us + margin_if_kept * round_us() ? self_ : owner;
  const double ours_us = lasting_us({here.backlog_us, backlog_of(self_).usual_us});
  const double margin_us = (stream.kept_before ? margin_if_kept : margin_to_keep) * round_us();
  return may_load && std::min(lasting_us(theirs), theirs.now_us) > ours_us + margin_us ? keep() : owner;
}

bool Router::can_spare(double victims_us, double thiefs_us, unsigned threads) const {
  const double least_us =
      std::max(theft_loads_min * load_us_ / threads, platform::seconds(exchange_.batch_delay()) * 1e6 / 4);
  return victims_us >= 4 * least_us &&
         thiefs_us <= (job_.plan.grid.has_owners() ? thief_share_with_owners : thief_share) * victims_us;
}

NodeId Router::find_victim(double backlog_us, unsigned threads) {
  if (!may_steal()) return no_node;
  const double ours_us = std::max(backlog_us, lasting_us({backlog_us, backlog_of(self_).usual_us}));
  const std::vector<NodeId>& nodes = pools_[own_pool()].nodes;
  const std::size_t first = random_() % nodes.size();
  NodeId victim = no_node, stranger = no_node;
  double most_us = 0;
  for (std::size_t at = 0, found = 0; at < nodes.size() && found < victims_compared; ++at) {
    const NodeId node = nodes[(first + at) % nodes.size()];
    const auto theirs = node != self_ && view_->alive(node) ? exchange_.backlog(node) : std::nullopt;
    if (!theirs || !exchange_.answers(node)) continue;
    if (!exchange_.has_link(node)) stranger = node;
    const double theirs_us = std::min(theirs->now_us, lasting_us(*theirs));
    if (!can_spare(theirs_us, ours_us, threads)) continue;
    ++found;
    if (theirs_us > most_us) victim = node, most_us = theirs_us;
  }
  // Once asked, a node keeps telling its backlog.
  return victim == no_node && backlog_us == 0 ? stranger : victim;
}

double Router::spare_us(double backlog_us, double thiefs_us, unsigned threads) const {
  const double ours_us = std::min(backlog_us, lasting_us({backlog_us, backlog_of(self_).usual_us}));
  return can_spare(ours_us, thiefs_us, threads) ? (backlog_us - thiefs_us) * stolen_share : 0;
}

}  // namespace tidewright::placement
