// Numbered pieces of work, done by child processes and taken in order. The library serves one thread at
// a time, so this is the only way to open many files at once.
#pragma once

#include <sys/types.h>

#include <cstdio>
#include <functional>

#include "base/bytes.hpp"

namespace tidewright::field::netcdf {

class Helpers {
 public:
  // `work` gives its answer and has no other effect. No Dataset may be open on this thread.
  Helpers(std::size_t pieces, std::function<Bytes(std::size_t piece)> work);
  ~Helpers();
  Helpers(const Helpers&) = delete;
  Helpers& operator=(const Helpers&) = delete;

  // The next piece's answer. It is worked out here if there are few pieces, or if its helper has failed.
  Bytes next();

 private:
  struct Helper {
    pid_t process = -1;
    std::FILE* answers = nullptr;  // a pipe, whose size bounds how far the helper runs ahead
  };

  Helper start(std::size_t first, std::size_t stride) const;

  std::size_t pieces_;
  std::function<Bytes(std::size_t)> work_;
  std::vector<Helper> helpers_;
  std::size_t next_ = 0;
};

}  // namespace tidewright::field::netcdf
