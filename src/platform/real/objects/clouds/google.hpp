// gs:// URLs, through Cloud Storage's XML interface, with Google's application default credentials.
// A metadata service is asked only at an address that GCE_METADATA_HOST gives.
#pragma once

#include <set>

#include "platform/real/objects/clouds/cloud.hpp"
#include "platform/real/objects/clouds/secrets.hpp"

namespace tidewright::platform {

class Google final : public Cloud {
 public:
  explicit Google(Http& http) : http_(http) {}

  // Before any request. A service account's token is otherwise good only for reading.
  void ask_to_write() { scope_ = "read_write"; }
  Result<HttpRequest> request(const std::string& bucket, const std::string& key) override;
  bool learn(const std::string& bucket, const HttpRequest& request, const HttpResponse& response) override;
  std::string advice(const HttpRequest& request, const HttpResponse& response) const override;

 private:
  Result<std::string> token();  // empty if this machine has no credentials

  Http& http_;
  std::string scope_ = "read_only";
  std::mutex mutex_;
  std::optional<std::string> credentials_;  // the text of their file
  std::chrono::steady_clock::time_point read_at_;
  Renewed<std::string> token_;
  // The buckets that have asked for a project. Any other would bill one too, if it were named.
  std::set<std::string> charging_;
};

}  // namespace tidewright::platform
