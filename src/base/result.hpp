// Expected failures are returned; impossible ones abort, in release builds too.
#pragma once

#include <string>
#include <tl/expected.hpp>

namespace tidewright {

struct Error {
  enum class Kind {
    failure,      // exit code 1
    bad_input,    // exit code 2: the message names the file, the key and the remedy
    unavailable,  // exit code 1, but trying again later may work
  };
  Kind kind = Kind::failure;
  std::string message;

  void serialize(auto& archive) { archive(kind, message); }
};

template <class T = void>
using Result = tl::expected<T, Error>;

inline auto failure(std::string text) { return tl::unexpected(Error{Error::Kind::failure, std::move(text)}); }
inline auto bad_input(std::string text) {
  return tl::unexpected(Error{Error::Kind::bad_input, std::move(text)});
}
inline auto unavailable(std::string text) {
  return tl::unexpected(Error{Error::Kind::unavailable, std::move(text)});
}

[[noreturn]] void broken_invariant(const char* condition, const char* file, int line);

}  // namespace tidewright

#define TW_CHECK(condition) \
  ((condition) ? void() : ::tidewright::broken_invariant(#condition, __FILE__, __LINE__))

// Returns the error of a Result from the enclosing function.
#define TW_TRY(result)                                                         \
  do {                                                                         \
    if (auto&& tried = (result); !tried) return tl::unexpected(tried.error()); \
  } while (false)
