// The worker's side: the only process in which a user's code ever runs. It has one thread, and one job.
#pragma once

namespace tidewright::physics::worker {

// With the descriptors of protocol.hpp. It ends when its owner does.
[[noreturn]] void serve();

}  // namespace tidewright::physics::worker
