// Where an s3:// URL leads and how to sign for it, from AWS's usual variables and files on this machine.
#pragma once

#include "platform/real/objects/http.hpp"

namespace tidewright::platform {

// Safe on any thread. The files are read again every few seconds, so keys can be renewed under a running job.
class Aws {
 public:
  // For an object, or for the bucket if `key` is empty. Without keys the request is anonymous.
  Result<HttpRequest> request(const std::string& bucket, const std::string& key);
  // S3 names a bucket's region when it is asked in another.
  void learn_region(const std::string& bucket, const std::string& region);

 private:
  struct Settings {
    AwsSigning signing;
    std::string endpoint, ca_file;
  };

  static Result<Settings> read_settings();

  std::mutex mutex_;
  Result<Settings> settings_;
  std::optional<std::chrono::steady_clock::time_point> read_at_;
  std::map<std::string, std::string> regions_;  // by bucket
};

// The first of these environment variables that is set, or "".
std::string first_variable(std::initializer_list<const char*> names);

}  // namespace tidewright::platform
