// Whether calls of a physics that have an object each could still notice that they overlap.
#pragma once

#include <string_view>

namespace tidewright::physics {

// A library has this symbol if its physics shares nothing.
constexpr char sharing_nothing[] = "tidewright_shares_nothing";

// True if the object file has no static that can be written, and uses nothing of a library that keeps any.
bool shares_nothing(std::string_view object_file);

}  // namespace tidewright::physics
