// The little that must be agreed: a linearizable map, which is etcd in a real cluster.
// Every call is answered within a few seconds. A commit that ends in an error may yet take effect.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace tidewright::platform {

class Registry {
 public:
  using Revision = std::int64_t;  // of the commit that last wrote a key; 0 if the key is absent

  struct Entry {
    std::string key;
    Bytes value;
    Revision revision = 0;
    bool damaged = false;  // no sound copy of it was found, and `value` is empty
  };
  struct Transaction {  // may not put one key twice, nor put a key that it erases
    std::vector<std::pair<std::string, Revision>> expect;
    std::vector<std::pair<std::string, Bytes>> put;
    std::vector<std::string> erase_prefixes;
  };
  static constexpr std::size_t transaction_bytes_max = MiB;
  static constexpr std::size_t transaction_operations_max = 100;

  virtual ~Registry() = default;
  // All entries whose keys begin with `prefix`, in order, as of one moment.
  virtual void get(const std::string& prefix, std::function<void(Result<std::vector<Entry>>)> done) = 0;
  // The new revision, or 0 if an expectation was not met and nothing changed.
  virtual void commit(Transaction transaction, std::function<void(Result<Revision>)> done) = 0;
  // The addresses of those of its members, if it has any, that cannot serve a read just now. It may call at
  // once.
  virtual void call_roll(const std::function<void(std::vector<std::string>)>& done) { done({}); }
};

}  // namespace tidewright::platform
