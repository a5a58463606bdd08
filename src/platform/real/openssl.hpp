// Ownership of OpenSSL's objects.
#pragma once

#include <memory>

namespace tidewright::platform {

template <auto release>
struct Releaser {
  void operator()(auto* object) const { release(object); }
};

template <class T, auto release>
using Owned = std::unique_ptr<T, Releaser<release>>;

}  // namespace tidewright::platform
