#include "platform/real/objects/objects.hpp"

#include "platform/checksums.hpp"
#include "platform/real/objects/file_store.hpp"
#include "platform/real/objects/web_store.hpp"

namespace tidewright::platform {
namespace {

class AllStores final : public Objects {
 public:
  AllStores(RestorePatience patience, std::chrono::seconds while_throttled)
      : files_(patience), web_(patience, while_throttled) {}

  Result<std::optional<Object>> stat(const std::string& path) override { return store_of(path).stat(path); }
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

 private:
  Objects& store_of(const std::string& path) { return is_url(path) ? static_cast<Objects&>(web_) : files_; }

  FileStore files_;
  WebStore web_;
};

}  // namespace

std::unique_ptr<Objects> make_objects(RestorePatience patience, std::chrono::seconds while_throttled) {
  return std::make_unique<AllStores>(patience, while_throttled);
}

}  // namespace tidewright::platform
