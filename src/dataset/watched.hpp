// A store that remembers what it could not tell. Whatever is concluded from it stands only if nothing went
// unanswered, so an error that a caller drops cannot pass for something that is absent. Safe on any thread.
#pragma once

#include <algorithm>
#include <mutex>
#include <vector>

#include "platform/objects.hpp"

namespace tidewright::dataset {

class Watched final : public platform::Objects {
 public:
  explicit Watched(platform::Objects& store) : store_(store) {}

  // The conclusion, or else the first error that nobody has allowed for. That is also the likelier cause
  // of a conclusion that is an error.
  template <class T>
  Result<T> vouch_for(Result<T> conclusion) {
    const std::lock_guard lock(mutex_);
    if (errors_.empty()) return conclusion;
    for (const Error& error : errors_)
      if (!conclusion && conclusion.error().message.find(error.message) != std::string::npos)
        return conclusion;
    return tl::unexpected(errors_.front());
  }

  Result<std::optional<platform::Object>> stat(const std::string& path) override {
    return noted(store_.stat(path));
  }
  Result<std::optional<platform::Object>> stat_with_head(const std::string& path, Bytes& head) override {
    return noted(store_.stat_with_head(path, head));
  }
  std::size_t callers_wanted(const std::string& path) override { return store_.callers_wanted(path); }
  std::size_t ranges_at_once(const std::string& path) override { return store_.ranges_at_once(path); }
  Result<std::vector<platform::Object>> list(const std::string& prefix) override {
    return noted_unless_unlistable(store_.list(prefix));
  }
  Result<platform::Globbed> glob(const std::string& pattern) override {
    return noted_unless_unlistable(store_.glob(pattern));
  }
  Result<> read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) override {
    // A range beyond the end is the fault of the file's contents, which its reader judges.
    if (offset > object.bytes || to.size() > object.bytes - offset) return store_.read(object, offset, to);
    return noted(store_.read(object, offset, to));
  }
  void allow_for(const Error& error) override {
    const std::lock_guard lock(mutex_);
    if (errors_.size() == errors_max) return;  // some were not kept
    const auto found = std::ranges::find(errors_, error.message, &Error::message);
    if (found != errors_.end()) errors_.erase(found);
  }

 private:
  static constexpr std::size_t errors_max = 16'384;

  template <class T>
  Result<T> noted(Result<T> answer) {
    if (answer) return answer;
    const std::lock_guard lock(mutex_);
    if (errors_.size() < errors_max) errors_.push_back(answer.error());
    return answer;
  }
  template <class T>
  Result<T> noted_unless_unlistable(Result<T> answer) {
    if (!answer && answer.error().kind == Error::Kind::bad_input) return answer;
    return noted(std::move(answer));
  }

  platform::Objects& store_;
  std::mutex mutex_;
  std::vector<Error> errors_;
};

}  // namespace tidewright::dataset
