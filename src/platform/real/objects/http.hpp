// One HTTP request at a time on each calling thread, by libcurl. Connections are kept for later requests.
// The library is loaded by the first request, since it brings thirty others.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "platform/real/objects/tries.hpp"
#include "platform/url.hpp"

namespace tidewright::platform {

struct AwsKeys {
  std::string id, secret, session_token;
};

struct AwsSigning {
  std::string service, region;
  AwsKeys keys;
};

struct HttpRequest {
  std::string url;
  bool head = false, put = false;           // a PUT has no body
  std::map<std::string, std::string> form;  // makes it a POST, of the values that are not empty
  std::string range;                        // such as "0-99"
  std::string method;                       // if set, it is sent with `body`, which no signature covers
  ByteView body;
  // It follows redirects, and gives each host its own cookies and its password from ~/.netrc. It must then
  // have no headers or signing, which would go along.
  bool browses = true;
  bool is_for_s3 = false;  // which may send it, keys and all, to another of its own addresses
  std::vector<std::string> headers;
  std::optional<AwsSigning> signing;
  bool avoids_proxies = false;
  std::string ca_file;                 // empty for the system's
  std::chrono::seconds silence_max{};  // before it is given up
  // If no reply has begun by then, and `may_repeat` allows, it is sent again. The first reply to begin
  // counts.
  std::chrono::microseconds late_after{};
  std::function<bool()> may_repeat;
};

struct HttpResponse {
  long status = 0;
  std::map<std::string, std::string> headers;  // by name, in lower case
  std::string final_url, next_url;             // the latter, if it is a redirect
  std::string broken;        // why the transfer did not reach its end, unless it did or the caller ended it
  std::string not_followed;  // why, if it is a redirect
  bool timed_out = false;
  std::chrono::seconds retry_after{};
  std::chrono::microseconds took{}, wait{};  // once it had a connection: until the reply's end, and its start
  std::uint64_t body_bytes = 0;
  std::string error_body;  // its beginning. It may repeat a secret, so it must not be shown

  std::string header(const std::string& name) const {
    const auto found = headers.find(name);
    return found == headers.end() ? "" : found->second;
  }
  std::string error_code() const;  // as buckets give them, such as "SlowDown"; or empty
  std::string summary() const;     // such as "HTTP 503 SlowDown"
};

// Takes the body a piece at a time, unless the status is 300 or more. False ends the transfer.
using BodySink = std::function<bool(const HttpResponse&, ByteView)>;

// Safe on any thread, and in a child process after a fork.
class Http {
 public:
  explicit Http(std::chrono::seconds while_throttled) : throttles_(while_throttled) {}
  ~Http();
  Http(const Http&) = delete;

  // Fails only if libcurl cannot be had.
  Result<HttpResponse> perform(const HttpRequest& request, const BodySink& sink);
  Throttles& throttles() { return throttles_; }

 private:
  // With no redirect. Its host `is_named` by the user, or else only by a server.
  Result<HttpResponse> ask(const HttpRequest& request, bool is_named, const BodySink& sink);
  struct Handle {
    void *easy, *multi;  // the latter keeps the connections
  };
  Handle take_handle();
  class Exchange;

  Throttles throttles_;
  std::mutex mutex_;
  std::vector<Handle> idle_;
  struct Jar;
  Jar* jar_ = nullptr;  // the cookies, which all handles share. They are never written down
  int process_ = 0;     // that made them
};

// The text of the first element of that name, as it stands, or "". The document may be cut short.
std::string xml_element(std::string_view document, std::string_view name);

}  // namespace tidewright::platform
