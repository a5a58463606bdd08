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

// The state of a name in a bucket, its being free included, as the header of a conditional request.
struct Version {
  std::string condition;
  bool exists = false;

  static Version of_free_name(const std::string& url);
  bool operator==(const Version&) const = default;
};

// Enough of an object's bytes to know them again.
struct Fingerprint {
  std::uint64_t bytes = 0, hash = 0;

  static Fingerprint of(ByteView contents);
};

// A multipart upload. Readers see nothing of it until it is completed, and once it has been aborted no
// request can complete it, however late that request arrives.
struct Upload {
  std::string url, id;
  std::vector<std::string> parts;  // their ETags
};

class Buckets {
 public:
  // The process has one, so that its connections and tokens serve every export and back-up.
  static Buckets& get();

  Result<> put(const std::string& url, ByteView bytes);
  Result<> remove(const std::vector<std::string>& urls);  // in any order. They need not exist

  // These write only while the name has that version. They return whether it now has those bytes.
  Result<bool> put_if(const std::string& url, const Version& version, ByteView bytes);
  Result<bool> put_file_if(const std::string& url, const Version& version, const std::filesystem::path& file);
  // Removes the object only if it has those bytes.
  Result<> remove_if(const std::string& url, ByteView bytes);

  // The upload's id. It is empty if the server has no multipart uploads, or the key may begin none.
  Result<std::string> begin_upload(const std::string& url);
  Result<std::string> put_part(const Upload& upload, std::size_t index, ByteView bytes);  // returns its ETag
  // The object's stamp, as a listing gives it, or 0 if that is not known. Nothing if the upload was aborted,
  // or the name has another version. Cloud Storage takes no version here.
  Result<std::optional<std::int64_t>> complete(const Upload& upload, Fingerprint contents,
                                               const Version& version = {});
  // It may have ended already. Without the right to abort, its first part is emptied, so that a completion
  // names a part that is gone.
  Result<> abort(const Upload& upload);

  Result<bool> has(const std::string& url);
  Result<Version> version_of(const std::string& url);
  Result<bool> holds(const std::string& url, Fingerprint contents);
  Result<std::optional<Bytes>> read(const std::string& url);
  // Fewer bytes if the object ends sooner, and none if it is not there.
  Result<Bytes> read(const std::string& url, std::uint64_t offset, std::size_t bytes);
  Result<std::vector<Object>> objects_under(const std::string& prefix);
  Result<std::vector<std::string>> folders_in(const std::string& prefix);  // as URLs that end with a slash

 private:
  struct Call;
  Buckets();
  Result<HttpResponse> perform(const Call& call, Bytes* body = nullptr);
  Result<bool> put_parts(Upload& upload, const Version& version, ByteView bytes);

  const std::unique_ptr<WebStore> store_;
};

}  // namespace tidewright::platform
