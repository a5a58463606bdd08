// Writes objects at s3:// and gs:// URLs, and reads them back, with the credentials that WebStore reads by.
// An object appears whole or not at all, and the server checks its MD5. Safe on any thread.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "platform/objects.hpp"

namespace tidewright::platform {

class WebStore;
struct HttpResponse;

// Bad input unless it names a bucket, and a key or prefix with no odd part. It may end with a slash.
Result<> check_bucket_url(const std::string& url);

class Buckets {
 public:
  // The process has one, so that its connections and tokens serve every export and back-up.
  static Buckets& get();

  Result<> put(const std::string& url, ByteView bytes);
  // Never replaces an object, so a writer that comes late does no harm. Fails if one with other bytes is
  // there.
  Result<> put_once(const std::string& url, ByteView bytes);
  // In parts, if it is large.
  Result<> put_file(const std::string& url, const std::filesystem::path& file);
  Result<> remove(const std::vector<std::string>& urls);  // in any order. They need not exist

  Result<bool> has(const std::string& url);
  Result<std::optional<Bytes>> read(const std::string& url);
  Result<std::vector<Object>> objects_under(const std::string& prefix);
  Result<std::vector<std::string>> folders_in(const std::string& prefix);  // as URLs that end with a slash

 private:
  struct Call;
  Buckets();
  Result<HttpResponse> perform(const Call& call, Bytes* body = nullptr);
  Result<> put_parts(const std::string& url, const std::string& upload, const std::filesystem::path& file,
                     std::uint64_t size);

  const std::unique_ptr<WebStore> store_;
};

}  // namespace tidewright::platform
