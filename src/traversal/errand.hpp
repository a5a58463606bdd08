// Something for a stepping thread to do, other than stepping.
#pragma once

#include <functional>

#include "physics/stepper.hpp"

namespace tidewright::traversal {

struct Errand {
  std::function<Result<>(physics::Stepper&, field::BrickProvider&)>
      run;                                     // it may outlive the job on this node
  std::function<void(bool succeeded)> finish;  // on the event loop, unless it has
};

}  // namespace tidewright::traversal
