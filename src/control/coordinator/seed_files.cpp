#include "control/coordinator/seed_files.hpp"

#include "store/seeds.hpp"

namespace tidewright::control {
namespace {

// Between these, a file has as many copies as come to `pieces_each_node`, which is about 16 MiB.
constexpr std::size_t copies_min = 4, copies_max = 16, pieces_each_node = 32;
constexpr std::size_t pieces_each_round = 16384, orders_each_round = 2048, orders_each_node = 64;
constexpr std::size_t pieces_counted_each_pulse = 4096;
constexpr Duration round_time = 1s;
constexpr std::uint32_t rounds_each_target = 3;  // the link to it may be cut
constexpr Duration upload_given_up_after = 10min, lack_forgotten_after = 3s;
// Since the last copy was made. Those on etcd's nodes, and the first `copies_min`, matter most.
// A copy is read, written and read back, so it may take longer than a deed.
constexpr Duration copies_awaited_for = 3s, first_copies_awaited_for = distant_copy_awaited_for * 3 / 2;
constexpr std::uint64_t small_share = 16;  // a file is small for a disk that has room for so many
constexpr std::size_t pieces_on_etcd_nodes_max = 4 * GiB / seed_piece_bytes;

// They get all of a file that is not huge. Then whatever etcd outlives, and so the job, its seeds do too.
std::vector<NodeId> etcd_nodes(std::size_t pieces, const Census& census) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < census.nodes.size() && pieces <= pieces_on_etcd_nodes_max; ++node)
    if (census.nodes[node].etcd_room.disks > 1) nodes.push_back(node);
  return nodes;
}

}  // namespace

bool SeedFiles::report(NodeId node, store::ShardKey key, std::span<const store::Holding> holdings,
                       Duration now) {
  const JobId id = store::seeds_id(key.first);
  if (holdings.empty() ? !files_.contains(id) : !store::holds_seeds(holdings[0].tally)) return false;
  File& file = files_[id];
  Piece& piece = file.pieces[key.second];
  const std::size_t had = std::erase_if(piece, [&](const Copy& copy) { return copy.node == node; });
  file.held[node] -= had;
  ++file.changes;
  if (!holdings.empty()) {
    piece.push_back({node, holdings[0].synced});
    if (++file.held[node] == 1) ++file.holder_changes;
    if (had == 0) std::tie(file.grown_at, file.rounds) = std::pair(now, 0);
  }
  // The next count comes only with the next pulse, and a client may ask before that.
  const auto at_most = static_cast<std::uint32_t>(piece.size());
  file.least.copies = std::min(file.least.copies, at_most);
  if (key.second < file.next_counted) file.least_so_far.copies = std::min(file.least_so_far.copies, at_most);
  if (piece.empty()) file.pieces.erase(key.second);
  if (file.held[node] == 0) file.held.erase(node);
  if (file.held.empty()) files_.erase(id);
  return true;
}

void SeedFiles::forget(NodeId node) {
  for (auto& [id, file] : files_) {
    if (file.held.erase(node) == 0) continue;
    ++file.changes;
    for (auto& [number, piece] : file.pieces)
      std::erase_if(piece, [&](const Copy& copy) { return copy.node == node; });
    std::erase_if(file.pieces, [](const auto& each) { return each.second.empty(); });
  }
  std::erase_if(files_, [](const auto& each) { return each.second.held.empty(); });
}

std::vector<NodeId> SeedFiles::living(const Piece& piece, const membership::View& view) {
  std::vector<NodeId> nodes;
  for (const Copy& copy : piece)
    if (view.alive(copy.node)) nodes.push_back(copy.node);
  return nodes;
}

std::vector<NodeId> SeedFiles::counted(const Piece& piece, const membership::View& view, Counted on) {
  std::vector<NodeId> nodes;
  for (const Copy& copy : piece)
    if (copy.synced && (view.*on)(copy.node)) nodes.push_back(copy.node);
  return nodes;
}

Safety SeedFiles::safety_of(const Piece& piece, const Census& census, Counted on) const {
  return sites_.safety_of(counted(piece, census.view, on), census);
}

// Whatever loss of disks the job outlives in etcd, its seeds must outlive too.
std::uint32_t SeedFiles::needed(const job::Job& outline) const {
  return std::max(outline.copies, sites_.copies_like_etcd());
}

bool SeedFiles::has_all(JobId id, const job::Job& outline,
                        const std::function<bool(const Piece&)>& will_do) const {
  if (!outline.seeding.listed) return true;
  if (!files_.contains(id)) return false;
  std::uint32_t in_a_row = 0;
  for (const auto& [number, piece] : files_.at(id).pieces) {
    if (number != in_a_row || !will_do(piece)) break;
    ++in_a_row;
  }
  return in_a_row >= seed_pieces_of(outline);
}

bool SeedFiles::confirm_copies(JobId id, const job::Job& outline, const Census& census) {
  bool is_distant = true;
  const bool has_them = has_all(id, outline, [&](const Piece& piece) {
    const Safety safety = safety_of(piece, census);
    is_distant &= safety.is_distant;
    return safety.copies >= needed(outline);
  });
  if (!has_them || !files_.contains(id)) return has_them;
  File& file = files_.at(id);
  file.least = {needed(outline), is_distant};
  file.least_so_far = {store::copies_max, true};
  return true;
}

std::optional<std::uint32_t> SeedFiles::shortfall(JobId id, const job::Job& outline, Duration now) const {
  if (!outline.seeding.listed) return std::nullopt;
  if (has_lacked(id, now) || !files_.contains(id) || files_.at(id).pieces.size() < seed_pieces_of(outline))
    return 0;
  const Safety least = files_.at(id).least;
  return least.suffices(needed(outline)) ? std::nullopt : std::optional(least.copies);
}

bool SeedFiles::claim(JobId id, const job::Job& outline, const Census& census) {
  if (const auto file = files_.find(id); file != files_.end()) {
    if (file->second.is_abandoned) return false;
    file->second.grown_at = census.now;
  }
  return has_all(id, outline, [&](const Piece& piece) { return !living(piece, census.view).empty(); });
}

std::vector<NodeId> SeedFiles::living_holders(JobId id, const membership::View& view) const {
  std::vector<NodeId> nodes;
  if (!files_.contains(id)) return nodes;
  for (const auto& [node, pieces] : files_.at(id).held)
    if (view.alive(node)) nodes.push_back(node);
  return nodes;
}

Locations SeedFiles::locate(JobId id, std::uint32_t first_piece, std::uint32_t end_piece,
                            const Census& census) const {
  Locations locations{.spread = census.spread()};
  if (!files_.contains(id)) return locations;
  const auto& pieces = files_.at(id).pieces;
  for (auto each = pieces.lower_bound(first_piece); each != pieces.end() && each->first < end_piece; ++each) {
    for (const Copy& copy : each->second) {
      if (!census.view.alive(copy.node)) continue;
      locations.copies.push_back({each->first, 0, 1, copy.node, copy.synced});
      locations.nodes.try_emplace(copy.node, census.view.members[copy.node]);
    }
  }
  locations.cut_to_page();
  return locations;
}

bool SeedFiles::relies_on_leavers(JobId id, const job::Job& outline, const Census& census) const {
  const membership::View& view = census.view;
  const auto leaves = [&](const Copy& copy) { return view.alive(copy.node) && !view.stays(copy.node); };
  return files_.contains(id) && std::ranges::any_of(files_.at(id).pieces, [&](const auto& each) {
           return std::ranges::any_of(each.second, leaves) &&
                  !safety_of(each.second, census).suffices(needed(outline));
         });
}

std::optional<ledger::SeedHolders> SeedFiles::holders(JobId id, const job::Job& outline, std::uint32_t shard,
                                                      const Census& census) {
  const SeedSpan span = SeedSpan::of(outline, shard);
  ledger::SeedHolders all;
  for (std::uint32_t number = span.first_piece(); number < span.end_piece(); ++number) {
    const bool is_held = files_.contains(id) && files_.at(id).pieces.contains(number);
    if (is_held && !all.emplace_back(living(files_.at(id).pieces.at(number), census.view)).empty()) continue;
    lacked_at_[id] = census.now;
    return std::nullopt;
  }
  return all;
}

bool SeedFiles::has_lacked(JobId id, Duration now) const {
  return lacked_at_.contains(id) && now - lacked_at_.at(id) < lack_forgotten_after;
}

std::vector<NodeId> SeedFiles::targets(const File& file, const Piece& piece, std::uint32_t copies,
                                       std::span<const NodeId> members, const Census& census) const {
  const membership::View& view = census.view;
  const std::vector<NodeId> sources = living(piece, view);
  if (sources.empty() || census.ring.size() == 0) return {};
  const std::size_t nodes = census.ring.size();
  const std::size_t wanted =
      std::min(nodes, std::clamp(pieces_each_node * nodes / file.pieces.size(), copies_min, copies_max));
  std::vector<NodeId> planned = counted(piece, view);
  // What a node has yet to check is not made again, unless a client waits for it, or it keeps restarting.
  for (const Copy& copy : piece)
    if (!file.awaited_since && !copy.synced && view.stays(copy.node) &&
        !census.nodes[copy.node].status.disk.checked &&
        !census.nodes[copy.node].steadiness.keeps_failing(0s, census.now))
      planned.push_back(copy.node);
  const auto held = std::ssize(planned);
  const auto can_take = [&](NodeId node) { return census.nodes[node].status.disk.fault.empty(); };
  // Copies that are not needed never take a disk past half full, unless it has room for so many of the file.
  const auto has_room_for = [&](NodeId node, std::uint64_t times) {
    const store::DiskHealth& disk = census.nodes[node].status.disk;
    // One that is checking its disk may have an older file already.
    return can_take(node) && (census.nodes[node].status.ready || file.awaited_since) &&
           (disk.free_bytes > disk.reserve_bytes +
                                  std::min(disk.held_bytes, times * file.pieces.size() * seed_piece_bytes) ||
            sites_.safety_of(planned, census).copies < copies);
  };
  const auto has_room = [&](NodeId node) { return has_room_for(node, small_share); };
  const NodeId anchor = census.ring.after(view, sources[0], file.rounds / rounds_each_target);
  // After a move, or a change of zones, there may be enough copies and all in one place.
  const auto apart = static_cast<std::uint32_t>(std::min<std::size_t>(wanted, store::copies_max));
  while (planned.size() < wanted || store::count_copies(view, planned, census.spread()) < apart) {
    const NodeId target = census.ring.next_holder(view, anchor, planned, has_room);
    if (target == no_node) break;
    if (planned.size() >= wanted && !store::adds_to(view, planned, target, census.spread(), apart)) break;
    planned.push_back(target);
  }
  for (const NodeId member : members)
    if (view.stays(member) && std::ranges::count(planned, member) == 0 && has_room_for(member, 2))
      planned.push_back(member);
  if (!sites_.safety_of(planned, census).is_distant) {
    const auto suits = [&](NodeId node) { return can_take(node) && sites_.is_distant(node, census); };
    const NodeId target = census.ring.next_holder(view, anchor, {}, suits);
    if (target != no_node) planned.push_back(target);
  }
  return {planned.begin() + held, planned.end()};
}

bool SeedFiles::is_advancing(JobId id, const Census& census) const {
  if (!files_.contains(id)) return false;
  const File& file = files_.at(id);
  return file.is_awaited || census.now - file.grown_at <= copies_awaited_for + census.pace.slack;
}

bool SeedFiles::awaits_copies(JobId id, const job::Job& outline, const Census& census) {
  if (!files_.contains(id)) return false;
  File& file = files_.at(id);
  if (!file.awaited_since) file.awaited_since = census.now;
  const Duration still_for = census.now - std::max(*file.awaited_since, file.grown_at) - census.pace.slack;
  const std::vector<NodeId> members = etcd_nodes(file.pieces.size(), census);
  file.is_awaited = false;
  for (auto each = file.pieces.lower_bound(file.awaited);
       each != file.pieces.end() && !file.is_awaited && still_for <= first_copies_awaited_for; ++each) {
    file.awaited = each->first;
    const std::vector<NodeId> lacking = targets(file, each->second, needed(outline), members, census);
    file.is_awaited = !lacking.empty() && (still_for <= copies_awaited_for ||
                                           counted(each->second, census.view).size() < copies_min ||
                                           !safety_of(each->second, census).is_distant ||
                                           std::ranges::find_first_of(lacking, members) != lacking.end());
  }
  return file.is_awaited;
}

void SeedFiles::recount(JobId id, const Census& census) {
  if (!files_.contains(id)) return;
  File& file = files_.at(id);
  const std::array as_of{census.view.version, sites_.changes(), file.changes};
  if (file.next_counted == 0 && std::exchange(file.counted_as_of, as_of) == as_of) return;
  auto each = file.pieces.lower_bound(file.next_counted);
  for (std::size_t looked = 0; each != file.pieces.end() && looked < pieces_counted_each_pulse;
       ++each, ++looked) {
    const Safety safety = safety_of(each->second, census, &membership::View::alive);
    const bool is_only_readable = safety.copies == 0 && !living(each->second, census.view).empty();
    file.least_so_far.copies = std::min(file.least_so_far.copies, is_only_readable ? 1 : safety.copies);
    file.least_so_far.is_distant &= safety.is_distant;
  }
  file.next_counted = each == file.pieces.end() ? 0 : each->first;
  if (each == file.pieces.end()) file.least = std::exchange(file.least_so_far, {store::copies_max, true});
}

void SeedFiles::spread(JobId id, const job::Job& outline, bool can_wait, const Census& census,
                       OrdersByNode& orders) {
  if (!files_.contains(id)) return;
  File& file = files_.at(id);
  if (census.now < file.due || (can_wait && !file.awaited_since)) return;
  file.due = census.now + round_time + census.pace.slack;
  const std::vector<NodeId> members = etcd_nodes(file.pieces.size(), census);

  std::size_t looked = 0, tried = 0;
  std::map<NodeId, std::size_t> given;
  std::optional<std::uint32_t> first_put_off;  // or the orders for one slow disk would use up every round
  auto each = file.pieces.lower_bound(file.next);
  for (; each != file.pieces.end() && looked++ < pieces_each_round && tried < orders_each_round; ++each) {
    const std::vector<NodeId> sources = living(each->second, census.view);
    if (sources.empty()) continue;
    const NodeId source = sources[(each->first + file.rounds) % sources.size()];
    if (given[source] >= orders_each_node) {
      first_put_off = first_put_off.value_or(each->first);
      continue;
    }
    for (const NodeId target : targets(file, each->second, needed(outline), members, census)) {
      orders[source].copy.push_back({store::seeds_id(id), each->first, 0, 1, target});
      ++given[source];
      ++tried;
    }
  }
  file.next = first_put_off.value_or(each == file.pieces.end() ? 0 : each->first);
  file.rounds += tried > 0 ? 1 : 0;
}

void SeedFiles::recall(JobId id, const job::Job& outline, const Census& census, OrdersByNode& orders) {
  if (!recalled_at_.try_emplace(id, census.now).second) return;
  const auto is_held = [&](std::uint32_t number) {
    return files_.contains(id) && files_.at(id).pieces.contains(number) &&
           !living(files_.at(id).pieces.at(number), census.view).empty();
  };
  auto& reseed = orders[census.view.coordinator].reseed;
  const std::size_t size_max = std::min(reseed.size() + orders_each_node, orders_each_round);
  for (std::uint32_t number = 0; number < seed_pieces_of(outline) && reseed.size() < size_max; ++number)
    if (!is_held(number)) reseed.emplace_back(id, number);
  if (reseed.size() == orders_each_round) recalled_at_.erase(id);  // its turn comes at the next pulse
}

void SeedFiles::abandon(JobId id) {
  if (files_.contains(id)) files_.at(id).is_abandoned = true;
}

void SeedFiles::sweep(const std::function<bool(JobId)>& is_known, const Census& census,
                      OrdersByNode& orders) {
  std::erase_if(recalled_at_, [&](const auto& each) { return census.now - each.second > round_time; });
  std::erase_if(lacked_at_, [&](const auto& each) { return !has_lacked(each.first, census.now); });
  for (auto& [id, file] : files_) {
    if ((!file.is_abandoned && census.now - file.grown_at < upload_given_up_after) || is_known(id)) continue;
    file.is_abandoned = true;
    for (const NodeId node : living_holders(id, census.view)) orders[node].unseed.push_back(id);
  }
}

}  // namespace tidewright::control
