#include "deploy/etcd/admin.hpp"

#include <fmt/format.h>

#include <map>
#include <numeric>

#include "control/keys.hpp"
#include "deploy/etcd/database.hpp"
#include "platform/real/etcd/entries.hpp"
#include "platform/real/etcd/relief.hpp"

namespace tidewright::deploy {
namespace {

using namespace std::chrono_literals;
using platform::EtcdGateway;

constexpr auto call_timeout = 5s;
// A read that is asked during an election may never be answered, so it is soon asked again.
// If it was merely slow, the next asking waits for twice as long as its answer took.
constexpr auto probe_wait = 400ms;
constexpr std::uint64_t bytes_per_second_min = 16 * MiB;
constexpr const char* turn_lease = "1";

}  // namespace

EtcdAdmin::EtcdAdmin(platform::EventLoop& loop, const platform::ClusterFile& cluster)
    : loop_(loop),
      members_(cluster.etcd),
      last_read_(members_.size()),
      read_times_(members_.size()),
      was_silent_(members_.size()),
      gateway_(loop, cluster.credentials) {}

std::optional<std::size_t> EtcdAdmin::first_in_quorum(const std::vector<std::size_t>& members) {
  const std::vector<std::size_t> found = probe(members, 1);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

std::vector<std::size_t> EtcdAdmin::all_in_quorum() { return probe(everyone(), members_.size()); }

std::vector<std::size_t> EtcdAdmin::everyone() const {
  std::vector<std::size_t> members(members_.size());
  std::iota(members.begin(), members.end(), 0);
  return members;
}

std::vector<std::size_t> EtcdAdmin::probe(const std::vector<std::size_t>& members, std::size_t enough) {
  const auto began = std::chrono::steady_clock::now();
  const auto ended = std::make_shared<std::size_t>(0);
  const auto any_read = std::make_shared<const std::string>(R"({"key": "AA=="})");
  platform::Duration wait = probe_wait;
  for (const std::size_t member : members) {
    wait = std::max(wait, 2 * std::exchange(read_times_[member], {}));
    gateway_.call(members_[member].client, {"/v3/kv/range", any_read, call_timeout},
                  [this, ended, member, began](const EtcdGateway::Reply& reply) {
                    ++*ended;
                    if (reply.outcome != EtcdGateway::Outcome::answered) return;
                    last_read_[member] = std::chrono::steady_clock::now();
                    read_times_[member] = last_read_[member] - began;
                  });
  }
  const auto has_read = [&](std::size_t member) { return last_read_[member] > began; };
  loop_.run_until(
      [&] {
        return std::size_t(std::ranges::count_if(members, has_read)) >= enough || *ended == members.size();
      },
      std::min<platform::Duration>(wait, call_timeout));
  std::vector<std::size_t> found;
  std::ranges::copy_if(members, std::back_inserter(found), has_read);
  return found;
}

Result<std::vector<Seat>> EtcdAdmin::seats(std::size_t member) {
  auto list = call(members_[member].peer, "/members", nullptr, call_timeout);
  TW_TRY(list);
  return seats_in(std::move(*list));
}

std::optional<EtcdAdmin::Seating> EtcdAdmin::first_seating(const std::vector<std::size_t>& members,
                                                           const std::function<bool()>& is_moot) {
  const auto replies = std::make_shared<std::map<std::size_t, Result<std::vector<Seat>>>>();
  for (const std::size_t member : members) {
    gateway_.call(members_[member].peer, {"/members", nullptr, call_timeout},
                  [this, replies, member](EtcdGateway::Reply reply) {
                    was_silent_[member] = reply.outcome != EtcdGateway::Outcome::answered;
                    replies->emplace(member, was_silent_[member] ? unavailable(reply.problem)
                                                                 : seats_in(std::move(reply.body)));
                  });
  }
  const auto has_told = [&](std::size_t member) { return replies->contains(member) && replies->at(member); };
  const auto is_awaited = [&](std::size_t member) {
    return !replies->contains(member) && !was_silent_[member];
  };
  const auto is_decided = [&] {
    const auto first = std::ranges::find_if(members, has_told);
    if (first != members.end()) return std::none_of(members.begin(), first, is_awaited);
    return replies->size() == members.size();
  };
  while (!is_decided() && !loop_.run_until(is_decided, probe_wait)) {
    if (loop_.stopped() || is_moot()) return std::nullopt;
  }
  const auto first = std::ranges::find_if(members, has_told);
  if (first == members.end()) return std::nullopt;
  return Seating{*first, *replies->at(*first)};
}

Result<std::vector<Seat>> EtcdAdmin::seats_in(Json list) const {
  std::vector<Seat> seats;
  for (Json& entry : list) {
    const bool sound = entry.is_object() && entry["id"].is_number_unsigned();
    const auto found = std::ranges::find_if(members_, [&](const auto& each) {
      return sound && entry["peerURLs"] == Json::array({peer_url(each)});
    });
    if (found == members_.end()) return failure("etcd has a member that is not in the cluster file");
    seats.push_back({entry["id"], std::size_t(found - members_.begin()), entry["isLearner"] == true});
  }
  return seats;
}

bool EtcdAdmin::lacks_version(std::size_t member) {
  auto told = call(members_[member].peer, "/version", nullptr, call_timeout);
  return told && told->is_object() && (*told)["etcdcluster"] == "not_decided";
}

Result<EtcdAdmin::Status> EtcdAdmin::status(std::size_t member) {
  auto reply = ask(member, "/v3/maintenance/status", Json::object());
  TW_TRY(reply);
  const auto number = EtcdGateway::number;
  const Json header = reply->value("header", Json::object());
  return Status{number(header, "cluster_id"), number(*reply, "raftTerm"),    number(*reply, "leader"),
                number(*reply, "dbSize"),     number(*reply, "dbSizeInUse"), number(*reply, "raftIndex")};
}

Result<std::vector<std::string>> EtcdAdmin::first_jobs(std::size_t through) {
  Json request = platform::etcd_range_of(control::keys::jobs);
  request["keys_only"] = true;
  request["sort_target"] = "CREATE";
  request["sort_order"] = "ASCEND";
  request["limit"] = std::to_string(Database::first_jobs_max);
  auto reply = ask(through, "/v3/kv/range", request);
  TW_TRY(reply);
  std::vector<std::string> keys;
  for (platform::EtcdEntry& entry : platform::etcd_entries_in(*reply)) keys.push_back(std::move(entry.key));
  return keys;
}

bool EtcdAdmin::is_following(std::size_t leader, const Seat& seat) {
  const auto progress_of = [&](std::uint64_t id) {
    const Json::json_pointer place(fmt::format("/raft.status/progress/{:x}", id));
    const Json told = call(members_[leader].client, "/debug/vars", nullptr, call_timeout).value_or(Json());
    Json progress = told.contains(place) && told[place].is_object() ? told[place] : Json::object();
    return std::pair(progress["match"].is_number_unsigned() ? progress["match"].get<std::uint64_t>() : 0,
                     progress["state"] == "StateReplicate");
  };
  const auto leading = status(leader);
  const std::uint64_t before = leading ? progress_of(leading->leader).first : 0;
  if (before == 0 || !write_nothing(leader)) return false;
  // It may be far away. But the leader soon stops sending to one that has gone.
  const auto deadline = std::chrono::steady_clock::now() + 2s;
  while (true) {
    const auto [taken, is_sent_to] = progress_of(seat.id);
    if (taken > before) return true;
    if (!is_sent_to || loop_.stopped() || std::chrono::steady_clock::now() > deadline) return false;
    loop_.run_until([&] { return loop_.stopped(); }, 50ms);
  }
}

Result<> EtcdAdmin::take_turn(std::size_t through) {
  const auto granted = order(through, "/v3/lease/grant", {{"ID", turn_lease}, {"TTL", "5"}});
  // A full etcd grants nothing, and may need this member before it can be emptied.
  if (granted || platform::says_etcd_is_full(granted.error().message)) return {};
  return unavailable("an etcd member waits for its turn to rejoin");
}

void EtcdAdmin::end_turn(std::size_t through) {
  std::ignore = order(through, "/v3/lease/revoke", {{"ID", turn_lease}});  // or else it lapses
}

Result<> EtcdAdmin::move_lead(std::size_t leader, const Seat& to) {
  return order(leader, "/v3/maintenance/transfer-leadership", {{"targetID", std::to_string(to.id)}});
}

Result<> EtcdAdmin::remove(std::size_t through, const Seat& seat) {
  return order(through, "/v3/cluster/member/remove", {{"ID", std::to_string(seat.id)}});
}

Result<> EtcdAdmin::add_learner(std::size_t through, std::size_t member) {
  return order(through, "/v3/cluster/member/add",
               {{"peerURLs", Json::array({peer_url(members_[member])})}, {"isLearner", true}});
}

Result<> EtcdAdmin::promote(std::size_t through, const Seat& seat) {
  TW_TRY(order(through, "/v3/cluster/member/promote", {{"ID", std::to_string(seat.id)}}));
  // A member saves the news that an entry is committed only with the next entry. Without this empty
  // one, a crash of all would bring the member back as a learner.
  return write_nothing(through);
}

Result<> EtcdAdmin::write_nothing(std::size_t through) {
  return order(through, "/v3/kv/deleterange", {{"key", "AA=="}});
}

bool EtcdAdmin::passes_large_packets(std::size_t member) {
  return order(member, "/v3/kv/range", {{"key", std::string(12 * KiB, 'A')}, {"serializable", true}}) &&
         call(members_[member].client, "/debug/vars", nullptr, call_timeout);
}

Result<> EtcdAdmin::order(std::size_t through, const char* path, const Json& body) {
  TW_TRY(ask(through, path, body));
  return {};
}

Result<EtcdAdmin::Json> EtcdAdmin::ask(std::size_t member, const char* path, const Json& body,
                                       std::uint64_t work_bytes) {
  return call(members_[member].client, path, body,
              call_timeout + 1s * int(work_bytes / bytes_per_second_min));
}

Result<EtcdAdmin::Json> EtcdAdmin::call(const std::string& address, const char* path, const Json& body,
                                        platform::Duration timeout) {
  const auto reply = std::make_shared<std::optional<EtcdGateway::Reply>>();
  gateway_.call(address,
                {path, body.is_null() ? nullptr : std::make_shared<std::string>(body.dump()), timeout},
                [reply](EtcdGateway::Reply answer) { *reply = std::move(answer); });
  loop_.run_until([&] { return reply->has_value() || loop_.stopped(); }, 2 * timeout);
  const EtcdGateway::Reply answer = reply->value_or(EtcdGateway::Reply{.problem = "no answer"});
  if (answer.outcome != EtcdGateway::Outcome::answered)
    return unavailable("etcd at " + address + ": " + answer.problem);
  return answer.body;
}

}  // namespace tidewright::deploy
