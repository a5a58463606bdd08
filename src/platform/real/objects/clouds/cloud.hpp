// Where a bucket's URL leads and with what credentials, by the usual variables and files on this machine.
#pragma once

#include "platform/real/objects/http.hpp"

namespace tidewright::platform {

// Safe on any thread.
class Cloud {
 public:
  virtual ~Cloud() = default;

  // For an object, or for the bucket if `key` is empty. Without credentials the request is anonymous.
  virtual Result<HttpRequest> request(const std::string& bucket, const std::string& key) = 0;
  // From an error. True if the next request may fare better: it has another region, say, or a new token.
  virtual bool learn(const std::string& bucket, const HttpRequest& request, const HttpResponse& response) = 0;
  // What to do about a request that was denied.
  virtual std::string advice(const HttpRequest& request, const HttpResponse& response) const = 0;
};

// It becomes part of a URL to which credentials are sent.
inline Result<> check_bucket_name(const std::string& bucket, std::string_view more_signs = "") {
  if (bucket.find_first_not_of('.') != bucket.npos && percent_encoded(bucket, more_signs) == bucket &&
      bucket.find('~') == bucket.npos)
    return {};
  return bad_input(
      R"(a bucket's name may have only letters, digits, ".", "-" and "_"; correct [field] files)");
}

}  // namespace tidewright::platform
