// A function of a shared library that is loaded by the first call, so that those who make none do not pay.
#pragma once

#include <atomic>

namespace tidewright {

template <class Signature>
class Deferred;

template <class Returned, class... Arguments>
class Deferred<Returned(Arguments...)> {
 public:
  // `find` does not return unless it has found the name.
  constexpr Deferred(void* (*find)(const char*), const char* name) : find_(find), name_(name) {}

  Returned operator()(Arguments... arguments) const {
    if (found_ == nullptr) found_ = find_(name_);
    return reinterpret_cast<Returned (*)(Arguments...)>(found_.load())(arguments...);
  }

 private:
  void* (*find_)(const char*);
  const char* name_;
  mutable std::atomic<void*> found_ = nullptr;
};

}  // namespace tidewright

// Hides the C function from the code in the enclosing namespace.
#define TW_DEFER(find, function) \
  inline constinit const ::tidewright::Deferred<decltype(::function)> function(find, #function)
