#include "control/coordinator/disk_tracker.hpp"

#include <fmt/format.h>

#include "base/wire.hpp"

namespace tidewright::control {
namespace {

constexpr Duration struck_after = 10min;
// Every disk syncs every list, so a large cluster gathers its changes: for 4 s at 4,096 nodes.
constexpr Duration between_lists_each_node = 1ms;
constexpr Duration asked_again_after = 1s;
constexpr Duration summoned_again_after = 3s;
constexpr std::size_t named_max = 4, summoned_by_each_max = 32, unjoined_summoners_max = 128;

}  // namespace

DiskTracker::DiskTracker(platform::Platform platform, Tenure& tenure, Links& links, const Roster& roster,
                         Nodes& nodes, std::uint32_t nodes_moved, std::function<void()> on_change)
    : platform_(platform),
      tenure_(tenure),
      links_(links),
      roster_(roster),
      nodes_(nodes),
      nodes_moved_(nodes_moved),
      on_change_(std::move(on_change)) {}

void DiskTracker::tick() {
  if (busy_) return;
  if (!revision_) return load();
  if (!std::exchange(is_changed_, false)) return;
  busy_ = true;
  tenure_.commit({.expect = {{keys::disks, *revision_}}, .put = {{keys::disks, wire::encode(record_)}}},
                 [this, had_list = has_list()](const Result<Tenure::Revision>& revision) {
                   busy_ = false;
                   revision_ = revision ? std::optional(*revision) : std::nullopt;
                   is_changed_ |= !revision;
                   is_begun_ |= revision && had_list;
                   if (revision) on_change_();
                 });
}

void DiskTracker::load() {
  busy_ = true;
  tenure_.get(keys::disks, [this](const Result<Tenure::Entries>& entries) {
    busy_ = false;
    if (!entries) return;
    revision_ = entries->empty() ? 0 : entries->front().revision;
    if (std::exchange(loaded_, true)) return;
    // The key is written with the first roster, so only a registry of 0.13.0 or before lacks it.
    record_ = entries->empty() ? DiskRecord{.list = {.disks = roster_.disks()}, .is_settled = true}
                               : wire::decode<DiskRecord>(entries->front().value).value_or(DiskRecord());
    is_begun_ = record_.is_settled || has_list();
    knowledge_ = record_.is_settled ? Knowledge::settled
                 : is_begun_        ? Knowledge::awaiting
                                    : Knowledge::unbegun;
    on_change_();
  });
}

bool DiskTracker::is_news(store::DiskList::Version version) const {
  const store::DiskList::Version own = record_.list.version;
  return version.serial > 0 && !merged_.contains(version) &&
         (version.founding != own.founding || version.serial > own.serial);
}

bool DiskTracker::is_listed(NodeId node) const {
  const DiskId disk = nodes_.view().members[node].disk;
  return record_.list.disks.contains(disk) && !record_.newcomers.contains(disk);
}

void DiskTracker::on_report(const Report& report, bool is_first_word) {
  const store::ListState& state = report.disk.list;
  if (!knows_jobs() && is_first_word && std::exchange(is_reviewed_, false)) on_change_();
  saw_lapse_ |= report.saw_lapse;
  if (!state.is_synced || state.version != record_.list.version || !has_list()) return;
  if (needs_sponsor_ && !is_listed(report.node)) return;
  noted_ = state.version;
  // That needs no write: a successor learns it from the same reports.
  if (!std::exchange(record_.newcomers, {}).empty()) on_change_();
}

// A list of another founding means that `begin` was run while the disks were away. Both lists then hold.
void DiskTracker::on_fetched(store::DiskList list) {
  if (!loaded_ || !is_news(list.version)) return;
  if (!has_list() || list.version.founding == record_.list.version.founding) {
    if (merged_.empty()) record_.list.disks.clear();
    record_.list.version = list.version;
  } else {
    merged_.insert(list.version);
    least_serial_ = std::max(least_serial_, list.version.serial + 1);
  }
  record_.list.disks.merge(list.disks);
  record_.newcomers.clear();
  record_.is_settled = false;
  is_changed_ = true;
  knowledge_ = Knowledge::awaiting;
  fetch_at_ = {};
  on_change_();
}

void DiskTracker::doubt() {
  if (knowledge_ != Knowledge::restoring) return;
  knowledge_ = Knowledge::awaiting;
  is_reviewed_ = false;
  on_change_();
}

DiskTracker::Survey DiskTracker::survey() const {
  const Census census = nodes_.census();
  Survey found;
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    if (!census.view.alive(node)) continue;
    const membership::Member& member = census.view.members[node];
    const store::DiskHealth& disk = census.nodes[node].status.disk;
    found.present.try_emplace(member.disk, member.address);
    found.has_sound_listed = found.has_sound_listed || (disk.fault.empty() && is_listed(node));
    if (is_news(disk.list.version)) found.with_news.push_back(node);
    if (!census.nodes[node].has_told_notes) continue;
    found.heard.try_emplace(member.disk, member.address);
    found.has_jobs |= disk.list.has_jobs || disk.list.lost_serial > 0 || disk.list.has_unread_notes;
    found.lost_serial = std::max(found.lost_serial, disk.list.lost_serial);
    found.with_unread_notes += disk.list.has_unread_notes ? 1 : 0;
    found.predates_lists |= disk.list.has_jobs && disk.list.predates_lists;
  }
  return found;
}

store::DiskAddresses DiskTracker::awaited() const {
  if (record_.is_settled) return {};
  store::DiskAddresses disks = record_.list.disks;
  for (const auto& [disk, address] : survey().heard) disks.erase(disk);
  for (const DiskId disk : record_.forgotten) disks.erase(disk);
  disks.erase(unknown_disks);
  return disks;
}

// Whether a file that cannot be read may say what no other does: a later list, or a deletion. That is noted
// on two disks wherever there are two to be had, so one bad file alone hides none.
bool DiskTracker::hides_news(const Survey& found) const {
  const std::size_t noters = record_.list.disks.size() > 2 ? 2 : 1;
  return !is_damage_given_up_ && (found.lost_serial > std::max(serial(), least_serial_) ||
                                  (is_reviving_ && found.with_unread_notes > 0 &&
                                   found.with_unread_notes + record_.forgotten.size() >= noters));
}

std::string DiskTracker::damage() const {
  const Census census = nodes_.census();
  std::vector<NodeId> damaged;
  for (NodeId node = 0; node < census.nodes.size(); ++node)
    if (census.view.alive(node) && census.nodes[node].status.disk.list.is_damaged) damaged.push_back(node);
  if (damaged.empty() || nodes_.alive() >= damaged.size() + 2) return "";
  return fmt::format("the list of disks or of deleted jobs is damaged, and has too few copies (node {})",
                     damaged.front());
}

void DiskTracker::review(const Signs& signs) {
  const Survey found = survey();
  const Knowledge before = knowledge_;
  is_reviewed_ = true;
  is_informed_ = signs.is_informed;
  is_reviving_ = signs.is_reviving;
  is_fetching_ = !found.with_news.empty();
  if (is_fetching_) fetch(found.with_news);
  const bool has_gone_back = std::exchange(saw_lapse_, false) || signs.is_behind;
  if (record_.is_settled &&
      (is_fetching_ || ((has_gone_back || found.lost_serial > serial()) && has_list()))) {
    platform_.log.warn("the nodes know more than etcd, so every listed disk must report");
    record_.is_settled = false;
    is_changed_ = true;
  }

  const bool is_guess =
      !may_make_first_ && found.predates_lists && !signs.is_gathering && found.heard.size() >= nodes_moved_;
  const bool is_complete =
      record_.is_settled ||
      (!is_fetching_ && !hides_news(found) && (has_list() ? awaited().empty() : may_make_first_ || is_guess));
  if (is_complete && !record_.is_settled && !has_list() && is_guess && nodes_moved_ == 0)
    record_.list.disks.try_emplace(unknown_disks);
  if (is_complete && found.lost_serial > serial())
    least_serial_ = std::max(least_serial_, found.lost_serial + 1);
  may_make_first_ = false;
  // Until then a new list could hide a later one, on a disk that has yet to report.
  if (is_complete && (signs.is_informed || !record_.is_settled) && amend(found, signs)) issue();
  if (is_complete && !signs.is_behind) is_changed_ |= !std::exchange(record_.is_settled, true);
  is_damage_given_up_ &= !record_.is_settled;
  needs_sponsor_ = record_.newcomers.size() + (may_lack_disks() ? 1 : 0) < record_.list.disks.size() &&
                   (found.has_sound_listed || !signs.is_informed);

  if (is_complete && is_begun_)
    knowledge_ = record_.is_settled ? Knowledge::settled : Knowledge::restoring;
  else
    knowledge_ = (has_list() && !is_complete) || is_fetching_ || found.has_jobs ? Knowledge::awaiting
                                                                                : Knowledge::unbegun;
  has_heard_all_ = knowledge_ == Knowledge::settled && has_list() && !signs.is_gathering &&
                   found.with_unread_notes == 0 &&
                   std::ranges::all_of(record_.list.disks,
                                       [&](const auto& disk) { return found.heard.contains(disk.first); });
  if (before < Knowledge::restoring && knows_jobs())
    platform_.log.info("all {} listed disks have reported", record_.list.disks.size());
  if (knows_jobs() && is_written()) spread();
  if (knowledge_ == Knowledge::awaiting && !is_fetching_) summon();
  tick();
}

void DiskTracker::fetch(const std::vector<NodeId>& sources) {
  const Census census = nodes_.census();
  if (census.now < fetch_at_) return;
  fetch_at_ = census.now + asked_again_after + census.pace.slack;
  const auto serial_of = [&](NodeId node) { return census.nodes[node].status.disk.list.version.serial; };
  // The latest makes the others needless, but its node may be hard to reach.
  for (const NodeId node :
       std::set{std::ranges::max(sources, {}, serial_of), sources[platform_.random() % sources.size()]})
    links_.send(census.view.members[node].address, FetchList{});
}

void DiskTracker::summon() {
  const Census census = nodes_.census();
  if (census.now < summon_at_) return;
  summon_at_ = census.now + summoned_again_after + census.pace.slack;
  std::vector<std::string> addresses;
  for (const auto& [disk, address] : awaited())
    if (!address.empty() && !census.view.alive(roster_.id_of(address))) addresses.push_back(address);
  // Those that are dead must not take the same turns every time.
  if (!addresses.empty())
    std::ranges::rotate(addresses, addresses.begin() + platform_.random() % addresses.size());
  const auto take_some = [&] {
    Summons some{{addresses.end() - std::min(addresses.size(), summoned_by_each_max), addresses.end()}};
    addresses.resize(addresses.size() - some.addresses.size());
    return some;
  };
  for (NodeId node = 0; node < census.nodes.size() && !addresses.empty(); ++node)
    if (census.view.alive(node)) links_.send(census.view.members[node].address, take_some());
  // At first too few have joined, so some of those that are summoned pass it on.
  for (std::size_t sent = 0; sent < unjoined_summoners_max && !addresses.empty(); ++sent) {
    const Summons some = take_some();
    links_.send(some.addresses.front(), some);
  }
}

// Returns whether the list has changed.
bool DiskTracker::amend(const Survey& found, const Signs& signs) {
  const Census census = nodes_.census();
  std::vector<DiskId> struck;
  std::optional<bool> is_all_noted;
  std::erase_if(gone_since_, [&](const auto& each) { return found.present.contains(each.first); });
  for (const auto& [disk, address] : record_.list.disks) {
    if (found.present.contains(disk) || (disk == unknown_disks && !record_.forgotten.contains(disk)))
      continue;
    const NodeId node = roster_.id_of(address);
    const bool is_forgotten =
        record_.forgotten.contains(disk) ||
        (node < census.nodes.size() && census.view.members[node].service == membership::Service::forgotten);
    const Duration gone_for = census.now - gone_since_.try_emplace(disk, census.now).first->second;
    const bool is_gone = !signs.is_behind && (gone_for > struck_after || census.view.alive(node));
    if (is_gone && !is_all_noted) is_all_noted = signs.is_all_noted();
    if (is_forgotten || (is_gone && *is_all_noted)) struck.push_back(disk);
  }
  // A list must also outrank any of another founding that a disk still has.
  is_due_ = !has_list() || !struck.empty() || !record_.forgotten.empty() ||
            least_serial_ > record_.list.version.serial ||
            !std::ranges::includes(record_.list.disks, found.heard);
  if (!is_due_ || (record_.is_settled && census.now < issue_at_)) return false;

  is_due_ = false;
  for (const DiskId disk : struck) {
    platform_.log.info("disk {:016x} is no longer listed", disk);
    record_.list.disks.erase(disk);
    record_.newcomers.erase(disk);
    gone_since_.erase(disk);
  }
  for (const auto& [disk, address] : found.heard)
    if (record_.list.disks.insert_or_assign(disk, address).second) record_.newcomers.insert(disk);
  record_.forgotten.clear();
  return true;
}

// By the calendar too, so that it outranks the lists of disks that were forgotten.
void DiskTracker::issue() {
  const Census census = nodes_.census();
  store::DiskList::Version& version = record_.list.version;
  const auto now_ms =
      static_cast<std::uint64_t>(std::clamp(platform_.clock.calendar_seconds(), 0.0, 1e12) * 1000);
  if (!has_list()) version.founding = platform_.random();
  version.serial = std::max({version.serial + 1, least_serial_, now_ms});
  is_changed_ = true;
  sent_until_.clear();
  issue_at_ = census.now + between_lists_each_node * census.pace.nodes;
}

// Only once the registry has it, so a disk with a later one shows that the registry has gone back.
void DiskTracker::spread() {
  const Census census = nodes_.census();
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const store::ListState& state = census.nodes[node].status.disk.list;
    if (!census.view.alive(node) || !state.is_read || state.version.serial >= record_.list.version.serial ||
        census.now < sent_until_[node])
      continue;
    sent_until_[node] = census.now + asked_again_after + census.pace.patience();
    nodes.push_back(node);
  }
  if (!nodes.empty()) nodes_.send(Listing{record_.list, std::move(nodes)});
}

void DiskTracker::begin() {
  const Survey found = survey();
  if (knowledge_ != Knowledge::unbegun || !is_informed_ || found.has_jobs || !found.with_news.empty() ||
      found.heard.size() < found.present.size())
    return;
  if (!std::exchange(may_make_first_, true)) on_change_();
}

void DiskTracker::forget(const ask::ForgetDisks& request) {
  const Survey found = survey();
  const store::DiskAddresses lacking = awaited();
  for (const DiskId disk : request.disks) {
    if (!lacking.contains(disk) || found.present.contains(disk)) continue;
    platform_.log.warn("disk {:016x} is forgotten, with whatever it alone knew", disk);
    record_.forgotten.insert(disk);
    is_changed_ = true;
  }
  if (request.unlisted && may_lack_disks()) is_changed_ |= record_.forgotten.insert(unknown_disks).second;
  is_damage_given_up_ |= request.unlisted && !record_.is_settled;
  may_make_first_ |= request.unlisted && found.has_jobs && found.heard.size() == found.present.size();
  is_reviewed_ = false;
  on_change_();
}

std::string DiskTracker::trouble() const {
  if (knows_jobs()) return "";
  if (knowledge_ == Knowledge::unbegun) {
    return "no node that is here has belonged to a cluster: if this one is new, run `tidewright begin`; if "
           "it "
           "has had jobs, start the nodes that have its data folders";
  }
  const std::string start = "etcd is new or has gone back in time, and ";
  const std::string remedy = ", or if they are lost for good, run `tidewright forget --absent`";
  if (!has_list() && !is_fetching_)
    return start + "no folder that is here lists the cluster's disks: start all the other nodes" + remedy;
  const store::DiskAddresses lacking = awaited();
  if (lacking.empty() && !is_fetching_ && hides_news(survey())) {
    return start +
           "some folders' lists of disks or of deleted jobs cannot be read: mend those disks, or start all "
           "the other nodes" +
           remedy;
  }
  if (lacking.empty()) return start + "the nodes are still telling which jobs they hold";
  std::vector<std::string> names;
  for (auto each = lacking.begin(); each != lacking.end() && names.size() < named_max; ++each)
    names.push_back(
        fmt::format("{:016x}{}{}", each->first, each->second.empty() ? "" : " of ", each->second));
  return fmt::format(
      "{}cannot tell what became of any job until {} of the {} disks have reported ({}{}): start "
      "nodes on those data folders{}",
      start, lacking.size(), record_.list.disks.size(), fmt::join(names, ", "),
      lacking.size() > named_max ? ", ..." : "", remedy);
}

}  // namespace tidewright::control
