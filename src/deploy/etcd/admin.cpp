#include "deploy/etcd/admin.hpp"

namespace tidewright::deploy {
namespace {

using namespace std::chrono_literals;
using platform::EtcdGateway;

constexpr auto call_timeout = 5s;
// A read that is asked during an election may never be answered, so it is soon asked again.
// If it was merely slow, its answer counts for the later asking.
constexpr auto probe_wait = 400ms;

}  // namespace

EtcdAdmin::EtcdAdmin(platform::EventLoop& loop, const platform::ClusterFile& cluster)
    : loop_(loop), members_(cluster.etcd), last_read_(members_.size()), gateway_(loop, cluster.credentials) {}

std::optional<std::size_t> EtcdAdmin::first_in_quorum(const std::vector<std::size_t>& members) {
  const auto began = std::chrono::steady_clock::now();
  const auto ended = std::make_shared<std::size_t>(0);
  const auto any_read = std::make_shared<const std::string>(R"({"key": "AA=="})");
  for (const std::size_t member : members) {
    gateway_.call(members_[member].client, {"/v3/kv/range", any_read, call_timeout},
                  [this, ended, member](const EtcdGateway::Reply& reply) {
                    ++*ended;
                    if (reply.outcome == EtcdGateway::Outcome::answered)
                      last_read_[member] = std::chrono::steady_clock::now();
                  });
  }
  const auto has_read = [&](std::size_t member) { return last_read_[member] > began; };
  loop_.run_until([&] { return std::ranges::any_of(members, has_read) || *ended == members.size(); },
                  probe_wait);
  const auto first = std::ranges::find_if(members, has_read);
  return first == members.end() ? std::nullopt : std::optional(*first);
}

Result<std::vector<Seat>> EtcdAdmin::seats(std::size_t member) {
  auto list = call(members_[member].peer, "/members", nullptr);
  TW_TRY(list);
  std::vector<Seat> seats;
  for (Json& entry : *list) {
    const bool sound = entry.is_object() && entry["id"].is_number_unsigned();
    const auto found = std::ranges::find_if(members_, [&](const auto& each) {
      return sound && entry["peerURLs"] == Json::array({peer_url(each)});
    });
    if (found == members_.end()) return failure("etcd has a member that is not in the cluster file");
    seats.push_back({entry["id"], std::size_t(found - members_.begin()), entry["isLearner"] == true});
  }
  return seats;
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
  return order(through, "/v3/kv/deleterange", {{"key", "AA=="}});
}

Result<> EtcdAdmin::order(std::size_t through, const char* path, const Json& body) {
  TW_TRY(call(members_[through].client, path, body));
  return {};
}

Result<EtcdAdmin::Json> EtcdAdmin::call(const std::string& address, const char* path, const Json& body) {
  const auto reply = std::make_shared<std::optional<EtcdGateway::Reply>>();
  gateway_.call(address,
                {path, body.is_null() ? nullptr : std::make_shared<std::string>(body.dump()), call_timeout},
                [reply](EtcdGateway::Reply answer) { *reply = std::move(answer); });
  loop_.run_until([&] { return reply->has_value() || loop_.stopped(); }, 2 * call_timeout);
  const EtcdGateway::Reply answer = reply->value_or(EtcdGateway::Reply{.problem = "no answer"});
  if (answer.outcome != EtcdGateway::Outcome::answered)
    return unavailable("etcd at " + address + ": " + answer.problem);
  return answer.body;
}

}  // namespace tidewright::deploy
