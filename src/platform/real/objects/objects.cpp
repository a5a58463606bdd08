#include "platform/real/objects/objects.hpp"

#include <sys/resource.h>

#include "platform/checksums.hpp"
#include "platform/real/files.hpp"
#include "platform/real/objects/file_store.hpp"
#include "platform/real/objects/web_store.hpp"

namespace tidewright::platform {
namespace {

class AllStores final : public Objects {
 public:
  AllStores(RestorePatience patience, std::chrono::seconds while_throttled,
            std::unique_ptr<Pace> pace = nullptr)
      : files_(patience), web_(patience, while_throttled, std::move(pace)) {}

  Result<std::optional<Object>> stat(const std::string& path) override { return store_of(path).stat(path); }
  Result<std::optional<Object>> stat_with_head(const std::string& path, Bytes& head) override {
    return store_of(path).stat_with_head(path, head);
  }
  std::size_t callers_wanted(const std::string& path) override { return store_of(path).callers_wanted(path); }
  std::size_t ranges_at_once(const std::string& path) override { return store_of(path).ranges_at_once(path); }
  Result<std::vector<Object>> list(const std::string& prefix) override {
    return store_of(prefix).list(prefix);
  }
  Result<Globbed> glob(const std::string& pattern) override {
    TW_TRY(check_pattern(pattern));
    return store_of(pattern).glob(pattern);
  }
  Result<> read(const Object& object, std::uint64_t offset, std::span<std::byte> to) override {
    Objects& store = store_of(object.path);
    return object.checksums ? read_checked(store, object, offset, to) : store.read(object, offset, to);
  }
  Result<Object> as_it_is_here(const Object& object) override {
    return store_of(object.path).as_it_is_here(object);
  }
  std::optional<Sighting> sight(const std::string& path) override { return store_of(path).sight(path); }
  std::uint64_t identity_of(const std::string& path) override { return store_of(path).identity_of(path); }

 private:
  Objects& store_of(const std::string& path) { return is_url(path) ? static_cast<Objects&>(web_) : files_; }

  FileStore files_;
  WebStore web_;
};

}  // namespace

std::unique_ptr<Objects> make_objects(RestorePatience patience, std::chrono::seconds while_throttled) {
  return std::make_unique<AllStores>(patience, while_throttled);
}

std::unique_ptr<Objects> make_paced_objects() {
  // A request has a connection and a pair of sockets to wake it, and may have a helper process or be
  // repeated.
  constexpr std::size_t open_max = 1024, descriptors_each = 6;
  allow_many_descriptors();
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  return std::make_unique<AllStores>(
      RestorePatience(), usual_wait_while_throttled,
      std::make_unique<Pace>(std::min<std::size_t>(open_max, descriptors.rlim_cur / descriptors_each)));
}

}  // namespace tidewright::platform
