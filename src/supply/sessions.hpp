// A session lasts for as long as some job on this node has a file open. Only jobs in one session share what
// is read of it, so what a job that has ended saw is never served: the file may have been mended since, in a
// way that `submit` could not see.
#pragma once

#include <xxhash.h>

#include <unordered_map>

#include "field/files.hpp"

namespace tidewright::supply {

class Sessions {
 public:
  // Returns the number of each file's session.
  std::vector<std::uint64_t> join(const field::Files& files) {
    std::vector<std::uint64_t> numbers;
    ++joins_;
    for (const field::File& file : files.files) {
      Session& session = by_file_.try_emplace(key_of(file.object), joins_).first->second;
      ++session.users;
      numbers.push_back(session.number);
    }
    return numbers;
  }
  void leave(const field::Files& files) {
    for (const field::File& file : files.files)
      if (const std::uint64_t key = key_of(file.object); --by_file_.at(key).users == 0) by_file_.erase(key);
  }

 private:
  struct Session {
    std::uint64_t number;
    std::size_t users = 0;
  };

  static std::uint64_t key_of(const platform::Object& file) {
    return XXH3_64bits_withSeed(file.path.data(), file.path.size(), file.stamp);
  }

  std::unordered_map<std::uint64_t, Session> by_file_;
  std::uint64_t joins_ = 0;
};

}  // namespace tidewright::supply
