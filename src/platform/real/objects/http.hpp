// One HTTP request at a time on each calling thread, by libcurl. Connections are kept for later requests.
// The library is loaded by the first request, since it brings thirty others.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace tidewright::platform {

struct AwsSigning {
  std::string region, key_id, secret, session_token;
};

struct HttpRequest {
  std::string url;
  bool head = false;
  std::string range;  // such as "0-99"
  bool follows_redirects = true;
  std::optional<AwsSigning> signing;
  std::string ca_file;                 // empty for the system's
  std::chrono::seconds silence_max{};  // before it is given up
};

struct HttpResponse {
  long status = 0;
  std::map<std::string, std::string> headers;  // by name, in lower case
  std::string final_url;
  std::string broken;  // why the transfer did not reach its end, unless it did or the caller ended it
  bool timed_out = false;

  std::string header(const std::string& name) const {
    const auto found = headers.find(name);
    return found == headers.end() ? "" : found->second;
  }
};

// Takes the body a piece at a time, once the status and headers are known. False ends the transfer.
using BodySink = std::function<bool(const HttpResponse&, ByteView)>;

// Safe on any thread, and in a child process after a fork.
class Http {
 public:
  Http() = default;
  ~Http();
  Http(const Http&) = delete;

  // Fails only if libcurl cannot be had.
  Result<HttpResponse> perform(const HttpRequest& request, const BodySink& sink);

 private:
  void* take_handle();

  std::mutex mutex_;
  std::vector<void*> idle_;
  int process_ = 0;  // that made them
};

// As in a URL. Only letters, digits, "-._~" and `kept` stay as they are.
std::string percent_encoded(std::string_view text, std::string_view kept = "");
std::string percent_decoded(std::string_view text);

}  // namespace tidewright::platform
