// Which file holds each variable of each snapshot, and how to tell that it has not changed.
#pragma once

namespace tidewright::field {

struct Files {
  void serialize(auto&) {}
};

}  // namespace tidewright::field
