#include "client/audit.hpp"

#include "store/seeds.hpp"

namespace tidewright::client {
namespace {

using namespace std::chrono_literals;
using control::Locations;
using Holders = std::map<NodeId, membership::Member>;

constexpr std::uint32_t shards_located_at_once = 4096;
constexpr std::uint32_t seconds_between_locating = 3;

struct Part {
  Verifier::Subject subject;
  Locations claims;
};
struct Parts {
  Part chunks, seeds, deed;
  Holders checking;
};

Result<Locations> locate_all(Client& client, JobId id, std::uint32_t shards, bool seeds) {
  Result<Locations> all = client.locate(id, 0, std::min(shards, shards_located_at_once), seeds);
  for (std::uint32_t first = shards_located_at_once; all && first < shards; first += shards_located_at_once) {
    Result<Locations> page =
        client.locate(id, first, std::min(first + shards_located_at_once, shards), seeds);
    TW_TRY(page);
    all->copies.insert(all->copies.end(), page->copies.begin(), page->copies.end());
    all->nodes.merge(page->nodes);
  }
  return all;
}

// The seeds come first: a node that was not checking its disk by then has told of all its chunks.
Result<Parts> locate_parts(Client& client, const control::Estate& estate, store::Outcomes ends) {
  Result<Locations> seeds = locate_all(client, estate.job, estate.seed_pieces, true);
  TW_TRY(seeds);
  Result<Locations> chunks = locate_all(client, estate.job, estate.shards, false);
  TW_TRY(chunks);
  Locations deeds{.nodes = seeds->deeds, .spread = seeds->spread};
  for (const auto& [node, member] : deeds.nodes) deeds.copies.push_back({0, 0, 1, node});
  Holders checking = seeds->checking;
  return Parts{{{estate.job, estate.shards, estate.legs, estate.copies, std::move(ends)}, std::move(*chunks)},
               {{store::seeds_id(estate.job), estate.seed_pieces, 1, estate.copies}, std::move(*seeds)},
               {{estate.job, 1, 1, estate.copies, {}, estate.stamp}, std::move(deeds)},
               std::move(checking)};
}

Verification reread(Connection& connection, const Part& part, const Holders& holders) {
  Verifier verifier(connection.clock(), connection.network(), part.subject, holders, part.claims.spread);
  while (!connection.run_until([&] { return verifier.finished(); }, 1min)) {  // it gives up by itself
  }
  return verifier.result();
}

// A check of a disk may take hours, so one that is not known to hold anything is awaited only if need be.
Verification verify(Connection& connection, const Part& part, const Holders& checking) {
  if (part.subject.shards == 0) return {};
  Holders holders = part.claims.nodes;
  Verification first = reread(connection, part, holders);
  holders.insert(checking.begin(), checking.end());
  if (first.sound() || holders.size() == part.claims.nodes.size()) return first;
  Verification second = reread(connection, part, holders);
  second.damaged_copies = first.damaged_copies + (part.subject.deed ? 0 : second.damaged_copies);
  return second;
}

std::optional<std::uint32_t> fewest_copies(const Verification& found) {
  if (found.sound()) return std::nullopt;
  return found.chunks_missing > 0                                          ? 0
         : found.chunks_without_third > 0 && found.chunks_on_one_disk == 0 ? 2
                                                                           : 1;
}

// Of the copies that count.
std::map<NodeId, std::uint64_t> legs_by_holder(const Locations& claims) {
  std::map<NodeId, std::uint64_t> legs;
  for (const Locations::Copy& copy : claims.copies)
    legs[copy.node] += copy.synced ? copy.end_leg - copy.first_leg : 0;
  return legs;
}

// While one holder hangs, the cluster makes its copies again elsewhere. So it keeps asking where they are.
bool is_held_elsewhere(Client& client, const control::Estate& estate, const Parts& parts, Part Parts::*which,
                       const std::vector<std::string>& addresses, const std::function<bool()>& go_on) {
  Connection& connection = client.connection();
  const Part& part = parts.*which;
  const auto leaves = [&](const membership::Member& member) {
    return std::ranges::count(addresses, member.address) > 0;
  };
  const auto stays = [&](const membership::Member& member) {
    return !leaves(member) && member.service == membership::Service::serving;
  };
  std::set<NodeId> leaving;
  Holders staying;
  for (const auto& [node, member] : part.claims.nodes) {
    if (leaves(member)) leaving.insert(node);
    if (stays(member)) staying.emplace(node, member);
  }
  std::vector<Locations::Copy> unproven = part.claims.copies;
  std::erase_if(unproven, [&](const Locations::Copy& copy) {
    return !leaving.contains(copy.node) || copy.shard >= part.subject.shards ||
           copy.end_leg > part.subject.legs;
  });
  if (unproven.empty()) return true;

  Verifier verifier(connection.clock(), connection.network(), part.subject, staying, part.claims.spread);
  std::map<NodeId, std::uint64_t> legs = legs_by_holder(part.claims);
  const auto ask_those_with_more = [&] {
    const Result<Parts> latest = locate_parts(client, estate, {});
    if (!latest) return;
    const Locations& claims = ((*latest).*which).claims;
    auto before = std::exchange(legs, legs_by_holder(claims));
    for (const auto& [node, member] : claims.nodes)
      if (stays(member) && legs[node] > before[node]) verifier.ask_again(node, member);
  };
  std::uint32_t seconds = 0;
  for (bool finished = false; !finished && !unproven.empty() && go_on();) {
    if (++seconds % seconds_between_locating == 0) ask_those_with_more();
    finished = connection.run_until([&] { return verifier.finished(); }, 1s);
    std::erase_if(unproven, [&](const Locations::Copy& copy) {
      for (std::uint32_t leg = copy.first_leg; leg < copy.end_leg; ++leg)
        if (verifier.copies(copy.shard, leg) < part.subject.wanted) return false;
      return true;
    });
  }
  return unproven.empty();
}

}  // namespace

Result<Verification> audit(Client& client, const control::Estate& estate, store::Outcomes ends) {
  const Result<Parts> parts = locate_parts(client, estate, std::move(ends));
  TW_TRY(parts);
  const Holders checking = estate.stamp.rank == store::Rank::finished ? parts->checking : Holders();
  // The deed comes first, since its holders mend it as soon as they are asked for the chunks.
  const Verification deed = verify(client.connection(), parts->deed, checking);
  Verification found = verify(client.connection(), parts->chunks, checking);
  const Verification seeds = verify(client.connection(), parts->seeds, checking);
  found.seed_copies = fewest_copies(seeds);
  found.deed_copies = fewest_copies(deed);
  found.damaged_seeds = seeds.damaged_copies;
  found.damaged_deeds = deed.damaged_copies;
  for (const Verification* other : {&deed, &seeds}) {
    for (const std::string& address : other->silent)
      if (std::ranges::count(found.silent, address) == 0) found.silent.push_back(address);
  }
  return found;
}

Result<bool> can_do_without(Client& client, const control::Estate& estate,
                            const std::vector<std::string>& addresses, const std::function<bool()>& go_on) {
  const Result<Parts> parts = locate_parts(client, estate, {});
  TW_TRY(parts);
  // Without a coordinator's word, a node that leaves may have more than has been told.
  if (parts->chunks.claims.is_hearsay || parts->seeds.claims.is_hearsay) return false;
  bool can = true;
  for (const auto which : {&Parts::deed, &Parts::chunks, &Parts::seeds})
    can &= is_held_elsewhere(client, estate, *parts, which, addresses, go_on);
  return can;
}

}  // namespace tidewright::client
