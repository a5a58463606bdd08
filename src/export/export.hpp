// Writes trajectories as a CF trajectory file, NetCDF or Zarr, in bounded memory.
//
// The export is made under a temporary name and renamed once it is on disk, so an interrupted one
// never looks complete. It replaces a file, or an earlier export's Zarr store, but no other folder.
#pragma once

#include <filesystem>

#include "job/digest.hpp"
#include "job/track.hpp"

namespace tidewright::exports {

struct Request {
  std::filesystem::path out;  // ends in .nc or .zarr
  job::TrajectoryRange range;
  // The job is not done: prefixes are accepted, and `tidewright_complete` is 0.
  // Otherwise a prefix is an error.
  bool partial = false;
};

// Whether an export could go there. For commands that would otherwise find out after a long run.
Result<> check_destination(const std::filesystem::path& out);

// Calls the source once. Returns the digest of the records written: for the whole of a finished
// job, that is the job's digest.
Result<job::Digest> write(const job::Job& job, const job::TrackSource& source, const Request& request);

}  // namespace tidewright::exports
