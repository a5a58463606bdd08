// Compiles a physics file into libraries, one for each instruction set (forms.hpp), that give the same bits.
// It needs g++ and nothing else: the header and the maths are inside this program. See also clang.hpp.
#pragma once

#include <future>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace tidewright::physics {

// It has a thread of its own, so the caller may do other things until it needs the library.
// Libraries are kept in $XDG_CACHE_HOME/tidewright, which may be deleted at any time.
class Compilation {
 public:
  // `path` is for messages, and for the file's own #include "...".
  Compilation(const std::string& source, const std::string& path);
  ~Compilation();

  // Waits for it. A mistake in the file is bad_input.
  const Result<Bytes>& library();

 private:
  std::shared_future<Result<Bytes>> library_;
};

}  // namespace tidewright::physics
