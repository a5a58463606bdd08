// A job's results outlive the version that traced it, so its definition must stay readable.
#pragma once

#include "base/wire.hpp"
#include "job/job.hpp"

namespace tidewright::job {

// For a Job, or a T that ends with one. Before 0.3.0 its plan lacked `teams`.
template <class T>
std::optional<T> decode_stored(ByteView bytes) {
  if (std::optional<T> value = wire::decode<T>(bytes)) return value;
  Bytes padded(bytes.begin(), bytes.end());
  padded.resize(bytes.size() + sizeof Plan::teams);
  return wire::decode<T>(padded);
}

}  // namespace tidewright::job
