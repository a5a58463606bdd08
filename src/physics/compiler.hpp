// Compiles a physics file into a library that gives the same bits on any x86-64 processor.
// It needs g++ and nothing else: the header and the maths are inside this program.
#pragma once

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace tidewright::physics {

// `path` is for messages, and for the file's own #include "...". Libraries are kept in
// $XDG_CACHE_HOME/tidewright, which may be deleted at any time. A mistake in the file is bad_input.
Result<Bytes> compile(const std::string& source, const std::string& path);

}  // namespace tidewright::physics
