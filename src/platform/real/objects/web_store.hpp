// Objects at http://, https://, s3:// and gs:// URLs. Errors that may pass are tried again for a few seconds,
// and a body that is cut short is resumed. No byte is taken unless its response names the pinned object and
// the range.
#pragma once

#include "platform/real/objects/clouds/aws.hpp"
#include "platform/real/objects/clouds/google.hpp"
#include "platform/real/objects/pace.hpp"
#include "platform/real/objects/repeats.hpp"
#include "platform/real/objects/restorations.hpp"
#include "platform/real/objects/samples.hpp"
#include "platform/real/objects/tries.hpp"

namespace tidewright::platform {

class WebStore final : public Objects {
 public:
  // With no `pace`, its callers decide how many requests are open.
  WebStore(RestorePatience patience, std::chrono::seconds while_throttled,
           std::unique_ptr<Pace> pace = nullptr)
      : http_(while_throttled), restorations_(patience), pace_(std::move(pace)) {}

  Result<std::optional<Object>> stat(const std::string& path) override;
  Result<std::optional<Object>> stat_with_head(const std::string& path, Bytes& head) override;
  std::size_t callers_wanted(const std::string& path) override;
  std::size_t ranges_at_once(const std::string&) override { return pace_ ? 16 : 1; }
  Result<std::vector<Object>> list(const std::string& prefix) override;
  Result<Globbed> glob(const std::string& pattern) override;
  Result<> read(const Object& object, std::uint64_t offset, std::span<std::byte> to) override;

 private:
  friend class Buckets;  // which writes by the same credentials, and tries again by the same rules

  struct Listing {
    std::vector<Object> objects;
    std::vector<std::string> folders;
    std::map<std::string, Listed> hashed;  // by path
  };

  Cloud* cloud_of(const std::string& path);  // null for a web server
  Result<HttpRequest> request_for(const std::string& path);
  // Notes in `tries` why it failed, if the status or the transfer says that it did.
  Result<HttpResponse> attempt(const std::string& path, HttpRequest request, const BodySink& sink,
                               Tries& tries);
  // Compares no bytes with the sample, but notes each copy that gave some and may not be the pinned one.
  Result<> fetch(const Object& object, std::uint64_t offset, std::span<std::byte> to,
                 std::set<std::uint32_t>* strangers);
  // It asks again until the text `will_do`, which is told whether a redirect led to another name.
  // `bad_input` if a web server has no such text to give, or a bucket denies it to sound credentials.
  Result<std::string> get_text(const std::string& path, const std::string& query,
                               const std::function<bool(const std::string&, bool)>& will_do);
  Result<Listing> list_bucket(const std::string& prefix, bool recursively);
  // Its paths are only the last parts of those of what a folder holds, if they match `part`.
  Result<Globbed> names_in(const std::string& folder, const std::string& part);
  Result<std::vector<std::string>> match(const std::string& pattern, std::map<std::string, Listed>& listed);

  Http http_;
  Aws aws_{http_};
  Google google_{http_};
  Editions editions_;
  Repeats repeats_;
  Restorations restorations_;
  const std::unique_ptr<Pace> pace_;
  Throttles& throttles_ = http_.throttles();
};

// Of an s3:// or gs:// URL.
std::pair<std::string, std::string> bucket_and_key(const std::string& path);
std::int64_t stamp_of(std::string_view etag_or_date);

}  // namespace tidewright::platform
