// Requests to the JSON gateway of one etcd member, over HTTP and TLS 1.3 with the cluster's certificate.
// In its JSON, bytes are base64, 64-bit numbers are strings, and whatever is zero or false is left out.
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>

#include "platform/clock.hpp"
#include "platform/real/credentials.hpp"
#include "platform/real/event_loop.hpp"

namespace tidewright::platform {

class EtcdGateway {
 public:
  using Json = nlohmann::json;

  enum class Outcome {
    answered,
    unreachable,  // the request was not sent
    declined,     // the member has no leader, or is a learner: the request took no effect
    rejected,     // no member would accept it
    unknown,      // it may yet take effect
  };
  struct Reply {
    Outcome outcome = Outcome::unknown;
    Json body;
    std::string problem;
  };
  struct Request {
    std::string path;                         // such as "/v3/kv/range"
    std::shared_ptr<const std::string> body;  // null for a GET
    Duration timeout{};
    bool needs_leader = true;
    std::function<bool()> may_send;  // if given, asked once there is a connection
  };

  EtcdGateway(EventLoop& loop, Credentials credentials);
  ~EtcdGateway();

  // `member` is "host:port". `done` is called once, unless the gateway is destroyed first.
  // A connection is kept for a few seconds after its last use.
  void call(const std::string& member, Request request, std::function<void(Reply)> done);

  // A number in a reply, or 0.
  static std::uint64_t number(const Json& object, const char* key);

 private:
  struct Pool;
  class RoundTrip;
  std::shared_ptr<Pool> pool_;
};

}  // namespace tidewright::platform
