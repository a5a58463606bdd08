#include "client/deletions.hpp"

#include <fcntl.h>

#include "platform/real/files.hpp"
#include "store/paper_files.hpp"

namespace tidewright::client {
namespace {

constexpr std::size_t deletions_max = 1000;  // every command reads the cluster file

std::filesystem::path list_beside(const std::filesystem::path& cluster_file) {
  std::error_code error;
  const std::filesystem::path file = std::filesystem::canonical(cluster_file, error);
  return error ? "" : file.string() + ".deleted";
}

// By the keys, which no opened back-up shares, as it does the cluster's id.
store::ClusterId seal_of(const platform::ClusterFile& cluster) { return cluster.credentials.cluster_id(); }

}  // namespace

void note_deletion(const std::filesystem::path& cluster_file, const platform::ClusterFile& cluster,
                   JobId job) {
  if (cluster.etcd.empty() || cluster.etcd.front().node.empty()) return;  // it cannot be moved
  const platform::Descriptor out(::open(list_beside(cluster_file).c_str(),
                                        O_WRONLY | O_APPEND | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC,
                                        0600));
  if (out && platform::write_all(out.get(), store::burial_lines({job}, seal_of(cluster)))) ::fsync(out.get());
}

std::vector<JobId> known_deletions(const std::filesystem::path& cluster_file,
                                   const platform::ClusterFile& cluster) {
  std::vector<JobId> jobs = cluster.deleted;
  const std::string text = platform::read_text(list_beside(cluster_file)).value_or("");
  const ByteView latest =
      std::as_bytes(std::span(text)).last(std::min(text.size(), deletions_max * store::burial_bytes));
  std::ranges::copy(store::burials_in(latest, seal_of(cluster)), std::back_inserter(jobs));
  if (jobs.size() > deletions_max) jobs.erase(jobs.begin(), jobs.end() - deletions_max);
  return jobs;
}

}  // namespace tidewright::client
