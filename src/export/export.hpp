// Writes trajectories as a CF trajectory file, NetCDF or Zarr, in bounded memory.
//
// The export is made under a temporary name and renamed once it is on disk, so an interrupted one
// never looks complete. It replaces a file, or an earlier export's Zarr store, but no other folder.
#pragma once

#include <cstdio>
#include <filesystem>

#include "job/digest.hpp"
#include "job/selection.hpp"
#include "job/track.hpp"
#include "membership/view.hpp"
#include "platform/clock.hpp"
#include "platform/network.hpp"

namespace tidewright::client {
class Connection;
}

namespace tidewright::exports {

struct Request {
  std::filesystem::path out;  // ends in .nc, .zarr or .parquet. It may be a URL of s3:// or gs://
  job::TrajectoryRange range;
  // The job is not done: prefixes are accepted, and `tidewright_complete` is 0.
  // Otherwise a prefix is an error.
  bool partial = false;
  // If given, nothing is published unless the records have this digest.
  std::optional<job::Digest> digest;
  std::FILE* record_pipe = nullptr;  // see NetcdfFile
  // If given, prefixes are accepted of a job that was done. Should there be any, the export is marked as a
  // partial one is, and once it is published this is told how many.
  std::function<void(std::uint64_t prefixes)> on_losses;
  // If given, the source gives only this, and the range has all the places of its trajectories.
  const job::Selection* selection = nullptr;
  // The source of one that chose the trajectories, which may then be none.
  std::optional<std::string> condition;
  bool overwrite = false;  // see format_of_destination()
};

// Whether an export could go there. For commands that would otherwise find out after a long run.
Result<> check_destination(const std::filesystem::path& out);
Result<> check_destination(const std::filesystem::path& out, const job::Job& job, bool overwrite);

// Calls the source once. Returns the digest of the records written: for the whole of a finished
// job, that is the job's digest.
Result<job::Digest> write(const job::Job& job, const job::TrackSource& source, const Request& request);

// The nodes of a cluster that holds a job, as a client reaches them.
struct Scribes {
  JobId job = 0;
  std::vector<std::string> addresses;
  platform::Clock& clock;
  platform::Network& network;
  std::function<void(platform::Duration)> run_for;  // the client's event loop

  // Those that are not absent.
  static Scribes of(client::Connection& connection, const membership::View& view, JobId job);
};

// Like write(), but the nodes write the records: of a job that is done, as Zarr, into a bucket or a
// folder that they see under the same name as we do. Nodes may fail meanwhile.
Result<job::Digest> write_in_parallel(const job::Job& job, const Scribes& scribes, const Request& request);

}  // namespace tidewright::exports
