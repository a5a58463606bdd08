// The stores in which winds lie: files, and http://, https://, s3:// and gs:// URLs. A store only finds
// objects and reads ranges of them. Unlike the rest of platform/, it blocks, and is called from many threads
// at once.
//
// `unavailable` means that trying again later may work: the store is away or slow, or the object is missing
// or being restored. `failure` means that the object is no longer the one that was pinned. Both name it.
#pragma once

#include <cerrno>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <system_error>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace tidewright::platform {

// A checksum for each block of an object: see checksums.hpp. Copies share them.
class Checksums {
 public:
  Checksums() = default;
  explicit Checksums(Bytes sums) {
    if (sums.empty()) return;
    for (const std::byte part : sums) digest_ = (digest_ ^ std::to_integer<unsigned>(part)) * 0x100000001b3;
    digest_ |= 1;
    sums_ = std::make_shared<const Bytes>(std::move(sums));
  }

  explicit operator bool() const { return sums_ != nullptr; }
  ByteView bytes() const { return sums_ ? ByteView(*sums_) : ByteView(); }
  std::uint64_t digest() const { return digest_; }  // 0 if there are none

  bool operator==(const Checksums& other) const { return digest_ == other.digest_; }
  void visit_as(std::uint32_t number, auto& visit) {
    std::optional<Bytes> stored = sums_ ? std::optional(*sums_) : std::nullopt;
    visit(number, stored);
    if (stored && !sums_) *this = Checksums(std::move(*stored));
  }

 private:
  std::shared_ptr<const Bytes> sums_;
  std::uint64_t digest_ = 0;
};

// When and where `submit` looked at a file. With these a node tells a file that has been changed since from
// a copy, or one that may be put back: see real/objects/copies.hpp.
struct Sighting {
  std::int64_t time = 0;          // in nanoseconds since 1970
  std::uint64_t file_system = 0;  // 0 if it is unknown
  std::uint32_t medium = 0;       // likewise. It stays when a disk is attached again as another device

  bool operator==(const Sighting&) const = default;
  void fields(auto& visit) {
    visit(1, time);
    visit(2, file_system);
    visit(100, medium);
  }
};

// An object as it was when it was found.
struct Object {
  std::string path;  // a URL, or an absolute path that is the same on every machine
  std::uint64_t bytes = 0;
  std::int64_t stamp = 0;  // a file's modification time in nanoseconds, or a hash of an ETag
  // Tells apart what the pin cannot, such as a file and the copy that has replaced it. It is no part of the
  // pin, since it may differ from machine to machine. But nothing that was read of one edition serves
  // another. If a server gives no stamp, each finding is a new edition.
  std::uint32_t edition = 0;
  // A web server's edition tells in its lowest bits how the object was found.
  static constexpr std::uint32_t by_etag = 1, under_another_name = 2;
  static constexpr std::uint32_t by_count = 4;  // a redirect led to it, and its ETag could be any file's
  std::optional<std::uint32_t>
      sample;  // of a file's bytes, which any other edition must match: see sample.hpp
  // True only in jobs of 0.13.0 and before. It is not kept where files share an edition.
  std::optional<bool> is_sample_whole;
  Checksums checksums;  // every read is held against them, so the object needs no sample or edition
  std::optional<Sighting> sighting;

  void set_edition(std::uint32_t hash);  // but for those bits
  bool needs_sample() const;             // another may well have its size and stamp

  bool operator==(const Object&) const = default;
  void fields(auto& visit) {
    visit(1, path);
    visit(2, bytes);
    visit(3, stamp);
    visit(100, edition);
    visit(101, sample);
    visit(102, is_sample_whole);
    checksums.visit_as(103, visit);
    visit(104, sighting);
  }
};

// An object as its bucket lists it, if the list has hashes of the objects' bytes.
struct Listed {
  std::uint64_t bytes = 0;
  std::int64_t stamp = 0;
  std::uint64_t mark = 0;  // of that hash, the time of the upload, and the server. Never 0

  bool operator==(const Listed&) const = default;
};

struct Globbed {
  std::vector<std::string> paths;
  std::vector<std::string> missing;           // the alternatives of its braces that match nothing
  std::map<std::string, Listed> listed = {};  // by path
};

inline bool is_in_bucket(std::string_view path) {
  return path.starts_with("s3://") || path.starts_with("gs://");
}

inline bool is_url(std::string_view path) {
  return path.starts_with("http://") || path.starts_with("https://") || is_in_bucket(path);
}

inline void Object::set_edition(std::uint32_t hash) {
  const std::uint32_t kept = is_url(path) ? by_etag | under_another_name | by_count : 0;
  edition = (hash & ~kept) | (edition & kept);
}

inline bool Object::needs_sample() const { return !is_url(path) || (edition & by_count) != 0; }

// It begins as a URL does, though perhaps as none that is read.
inline bool has_scheme(std::string_view path) {
  return path.find("://") != path.npos && path.find("://") + 1 == path.find_first_of("/{");
}

// A bucket that may not be listed gives this answer for an absent object too.
constexpr std::string_view denial_of_an_object = "access is denied (HTTP 403 AccessDenied)";
inline bool is_denial(const Error& error) {
  return error.message.find(denial_of_an_object) != std::string::npos;
}

// Of any store: this reader may not look there, which waiting does not mend.
inline bool is_barred(const Error& error) {
  return error.message.find("access is denied (") != std::string::npos ||
         error.message.ends_with(std::generic_category().message(EACCES)) ||
         error.message.ends_with(std::generic_category().message(ELOOP));
}

class Objects {
 public:
  virtual ~Objects() = default;

  // Nothing only if the store says for certain that there is no such object. A folder is not an object.
  virtual Result<std::optional<Object>> stat(const std::string& path) = 0;
  // The same, and it fills `head` from the object's start if that saves a request. Otherwise it clears it.
  virtual Result<std::optional<Object>> stat_with_head(const std::string& path, Bytes& head) {
    head.clear();
    return stat(path);
  }
  // How many threads may well be reading small ranges from that path's store, by what it has shown so far.
  virtual std::size_t callers_wanted(const std::string& /*path*/) { return 16; }
  // How many ranges one caller should ask for side by side. A node has threads enough of its own.
  virtual std::size_t ranges_at_once(const std::string& /*path*/) { return 1; }
  // All objects whose paths begin with `prefix`, sorted by path.
  // `bad_input` if the store has no quicker way than to stat each name. Only a bucket that may be listed has.
  virtual Result<std::vector<Object>> list(const std::string& prefix) {
    return bad_input(prefix + " cannot be listed");
  }
  // The paths of the objects and folders that match a shell pattern, with *, ?, [] and {}, sorted.
  // A URL with no wildcard is returned as it is, whether it exists or not. It is an error if a folder on the
  // way cannot be looked into: `bad_input` if that is because a web server has no index page for it, or a
  // bucket may not be listed.
  virtual Result<Globbed> glob(const std::string& pattern) = 0;
  // Fills all of `to` with the pinned object's bytes from `offset`, or fails. A range that ends beyond
  // object.bytes is a `failure`. After an error `to` holds anything.
  virtual Result<> read(const Object& object, std::uint64_t offset, std::span<std::byte> to) = 0;
  // The same, but it may use a node's disk cache. Returns how many of the bytes came from the source.
  // `pass` is the same for all reads of one job, and larger for a later job: the cache evicts by it.
  virtual Result<std::size_t> read_through_cache(const Object& object, std::uint64_t offset,
                                                 std::span<std::byte> to, std::int64_t /*pass*/) {
    TW_TRY(read(object, offset, to));
    return to.size();
  }
  // The object as this machine finds it now: a file gets its present edition, unless read() would refuse it.
  virtual Result<Object> as_it_is_here(const Object& object) { return object; }
  // Of the file or folder, now. Nothing for a URL.
  virtual std::optional<Sighting> sight(const std::string& /*path*/) { return std::nullopt; }
  // Equal on two machines only if the path leads both to the very same file or folder, and not to copies.
  // 0 for a URL, or if nothing is there.
  virtual std::uint64_t identity_of(const std::string& /*path*/) { return 0; }
  // What was read of the object makes no sense, so a cache must not serve it again.
  virtual void distrust(const Object&) {}
  // The caller goes on without what this error hides, and has made sure that no wrong answer can follow.
  virtual void allow_for(const Error&) {}
};

}  // namespace tidewright::platform
