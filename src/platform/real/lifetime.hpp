// Keeps callbacks that are already queued from reaching an object that has been destroyed.
#pragma once

#include <memory>
#include <utility>

namespace tidewright::platform {

// A member of the object, destroyed on the thread that has the loop.
class Lifetime {
 public:
  template <class Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... arguments) mutable {
      if (!alive.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace tidewright::platform
