// The most recently used values, within a bound. Safe on any thread.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/result.hpp"

namespace tidewright::dataset {

template <class Key, class Value>
class Recent {
 public:
  using Shared = std::shared_ptr<const Value>;

  explicit Recent(std::size_t bytes_max) : bytes_max_(bytes_max) {}

  // `make` returns a Result<Shared>, and `bytes_of` takes a Value. While a value is made, only those who
  // want the same one wait, and they share its error. An error is not kept.
  Result<Shared> get(const Key& key, const auto& make, const auto& bytes_of) {
    const std::shared_ptr<Entry> entry = use(key);
    const std::lock_guard making(entry->mutex);
    if (entry->made) return *entry->made;
    const Result<Shared>& made = entry->made.emplace(make());
    const std::size_t bytes = made ? bytes_of(**made) : 0;

    const std::lock_guard lock(mutex_);
    const auto found = by_key_.find(key);
    if (found == by_key_.end() || *found->second != entry) return made;
    bytes_ += entry->bytes = bytes;
    if (!made) drop(found->second);
    while (bytes_ > bytes_max_ && by_age_.size() > 1) drop(by_age_.begin());
    return made;
  }

 private:
  struct Entry {
    explicit Entry(Key its_key) : key(std::move(its_key)) {}

    const Key key;
    std::size_t bytes = 0;
    std::mutex mutex;
    std::optional<Result<Shared>> made;
  };
  using Entries = std::list<std::shared_ptr<Entry>>;

  std::shared_ptr<Entry> use(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto [found, is_new] = by_key_.try_emplace(key);
    if (is_new) found->second = by_age_.insert(by_age_.end(), std::make_shared<Entry>(key));
    by_age_.splice(by_age_.end(), by_age_, found->second);
    return by_age_.back();
  }

  void drop(typename Entries::iterator entry) {
    bytes_ -= (*entry)->bytes;
    by_key_.erase((*entry)->key);
    by_age_.erase(entry);
  }

  const std::size_t bytes_max_;
  std::mutex mutex_;
  Entries by_age_;
  std::map<Key, typename Entries::iterator> by_key_;
  std::size_t bytes_ = 0;
};

}  // namespace tidewright::dataset
