#pragma once

namespace tidewright {

// Ends the call into the physics, and fails its job for this reason.
[[noreturn]] void give_up(const char* reason);

}  // namespace tidewright
