#include "platform/real/etcd/relief.hpp"

namespace tidewright::platform {
namespace {

using namespace std::chrono_literals;
using Json = EtcdGateway::Json;

class Relief : public std::enable_shared_from_this<Relief> {
 public:
  Relief(EtcdGateway& gateway, std::vector<std::string> members, std::function<void()> done)
      : gateway_(gateway), members_(std::move(members)), done_(std::move(done)) {}

  void find_alarms(std::size_t member) {
    if (member == members_.size()) return done_();
    through_ = member;
    ask(member, "/v3/maintenance/alarm", {{"action", "GET"}}, 4s, [this, member](Json reply) {
      if (!reply.is_object()) return find_alarms(member + 1);
      for (Json& alarm : reply["alarms"]) {
        if (alarm.is_object() && alarm["alarm"] == "NOSPACE") alarms_.push_back(alarm);
      }
      alarms_.empty() ? done_() : compact();
    });
  }

 private:
  void compact() {
    ask(through_, "/v3/kv/range", {{"key", "AA=="}}, 4s, [this](Json reply) {
      const std::string revision = std::to_string(EtcdGateway::number(reply["header"], "revision"));
      ask(through_, "/v3/kv/compaction", {{"revision", revision}, {"physical", true}}, 1min,
          [this](const Json&) { shrink(0); });
    });
  }

  // Not if another process has just done it: a member answers nothing meanwhile.
  void shrink(std::size_t member) {
    if (member == members_.size()) return lower_alarms();
    ask(member, "/v3/maintenance/status", Json::object(), 4s, [this, member](const Json& status) {
      if (EtcdGateway::number(status, "dbSize") <= EtcdGateway::number(status, "dbSizeInUse") / 100 * 101)
        return shrink(member + 1);
      ask(member, "/v3/maintenance/defragment", Json::object(), 10min,
          [this, member](const Json&) { shrink(member + 1); });
    });
  }

  void lower_alarms() {
    if (alarms_.empty()) return done_();
    Json order = std::move(alarms_.back());
    alarms_.pop_back();
    order["action"] = "DEACTIVATE";
    ask(through_, "/v3/maintenance/alarm", order, 4s, [this](const Json&) { lower_alarms(); });
  }

  // `next` is given null if there is no answer.
  void ask(std::size_t member, const char* path, const Json& body, Duration timeout,
           std::function<void(Json)> next) {
    gateway_.call(members_[member], {path, std::make_shared<std::string>(body.dump()), timeout},
                  [self = shared_from_this(), next = std::move(next)](EtcdGateway::Reply reply) {
                    next(reply.body.is_object() ? std::move(reply.body) : Json());
                  });
  }

  EtcdGateway& gateway_;
  std::vector<std::string> members_;
  std::function<void()> done_;
  std::size_t through_ = 0;
  std::vector<Json> alarms_;
};

}  // namespace

bool says_etcd_is_full(const std::string& problem) { return problem.ends_with("database space exceeded"); }

void relieve_etcd(EtcdGateway& gateway, std::vector<std::string> members, std::function<void()> done) {
  std::make_shared<Relief>(gateway, std::move(members), std::move(done))->find_alarms(0);
}

}  // namespace tidewright::platform
