// Why a job cannot advance. Its state and its place in the queue both follow from this.
#pragma once

#include <cstdint>
#include <string>

namespace tidewright::control {

struct Blocker {
  enum class Kind : std::uint8_t {
    none,
    cluster,     // it stops all jobs alike, so each keeps its place
    copies,      // nothing is left to step, so the job needs no place
    engine,      // these nodes must not run it
    some_nodes,  // they lack its wind, and the others have yet to show that they have it
    job          // nodes must have the job to see that this is over
  };

  Kind kind = Kind::none;
  std::string reason;

  explicit operator bool() const { return kind != Kind::none; }
};

}  // namespace tidewright::control
