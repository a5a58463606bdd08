#include "deploy/etcd/courier.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <random>

#include "base/wire.hpp"
#include "deploy/folders.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::size_t piece_bytes_max = 4 * MiB;
constexpr auto patience = 30s;

fs::path folder_in(const fs::path& data, bool of_log) { return data / "member" / (of_log ? "wal" : "snap"); }

std::vector<Courier::File> files_in(const fs::path& data) {
  std::vector<Courier::File> files;
  std::error_code error;
  for (const bool of_log : {true, false}) {
    for (fs::directory_iterator at(folder_in(data, of_log), error), end; !error && at != end;
         at.increment(error)) {
      if (!is_part_of_data(at->path())) continue;
      const std::uint64_t bytes = at->file_size(error);
      if (error) return {};
      const std::int64_t changed = at->last_write_time(error).time_since_epoch().count();
      if (error) return {};
      files.push_back({of_log, at->path().filename(), bytes, changed});
    }
    if (error) return {};
  }
  std::ranges::sort(files, {}, &Courier::File::name);
  return files;
}

}  // namespace

Courier::Courier(platform::EventLoop& loop, platform::Network& network, const platform::ClusterFile& cluster,
                 std::size_t own, fs::path own_data)
    : loop_(loop),
      network_(network),
      members_(cluster.etcd),
      own_(own),
      own_data_(std::move(own_data)),
      number_(std::uint64_t(std::random_device()()) << 32) {  // unlike any of an earlier process
  network_.listen(platform::Channel::store, *this);
}

Result<std::vector<Courier::File>> Courier::list(const Way& way) {
  auto answer = ask(way, {});
  TW_TRY(answer);
  const auto leads_elsewhere = [](const File& file) { return file.name.find('/') != std::string::npos; };
  if (answer->files.empty() || std::ranges::any_of(answer->files, leads_elsewhere))
    return unavailable("the node at " + members_[way.back()].node + " cannot list etcd's files");
  return std::move(answer->files);
}

Result<> Courier::fetch(const Way& way, const std::vector<File>& files, const fs::path& data) {
  for (const bool of_log : {true, false}) TW_TRY(platform::create_folder(folder_in(data, of_log)));
  for (const File& file : files) TW_TRY(fetch_one(way, file, folder_in(data, file.of_log) / file.name));
  for (const bool of_log : {true, false}) TW_TRY(platform::sync_folder(folder_in(data, of_log)));
  const auto now = list(way);
  TW_TRY(now);
  if (*now != files) return unavailable("etcd's files have changed while they were being copied");
  return {};
}

Result<> Courier::fetch_one(const Way& way, const File& file, const fs::path& path) {
  const platform::Descriptor copy(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!copy) return platform::system_failure("write", path);
  for (std::uint64_t offset = 0; offset < file.bytes;) {
    const auto answer = ask(way, {.files = {file}, .offset = offset});
    TW_TRY(answer);
    if (answer->piece.empty())
      return unavailable("the node at " + members_[way.back()].node + " cannot send etcd's file " +
                         file.name);
    if (!platform::write_all(copy.get(), answer->piece)) return platform::system_failure("write", path);
    offset += answer->piece.size();
  }
  if (::fsync(copy.get()) != 0) return platform::system_failure("sync", path);
  return {};
}

Result<Courier::Message> Courier::ask(const Way& way, Message question) {
  question.number = ++number_;
  answer_.reset();
  question.way = way;
  if (send(way.at(1), question)) loop_.run_until([this] { return answer_ || loop_.stopped(); }, patience);
  if (!answer_)
    return unavailable("the node at " + members_[way.back()].node + " does not send etcd's files");
  return std::move(*answer_);
}

bool Courier::send(std::size_t to, const Message& message) {
  return network_.send(network_.peer(members_[to].warden), platform::Channel::store, wire::encode(message));
}

void Courier::on_frame(platform::Peer, ByteView frame) {
  auto message = wire::decode<Message>(frame);
  if (!message || message->way.size() < 2 || std::ranges::max(message->way) >= members_.size()) return;
  const auto here = std::ranges::find(message->way, own_);
  if (here == message->way.end()) return;
  if (own_ != (message->is_answer ? message->way.front() : message->way.back())) {
    send(here[message->is_answer ? -1 : 1], *message);
    return;
  }
  if (message->is_answer) {
    message->piece.resize(message->piece.size() + std::min(message->zeros, piece_bytes_max), std::byte());
    if (message->number == number_) answer_ = std::move(message);
    return;
  }
  if (!renew_claim(own_data_.parent_path())) return;
  Message answer{.number = message->number, .is_answer = true, .files = files_in(own_data_)};
  if (!message->files.empty() && std::ranges::count(answer.files, message->files.front()) > 0) {
    const File& wanted = message->files.front();
    const fs::path path = folder_in(own_data_, wanted.of_log) / wanted.name;
    const platform::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    answer.piece.resize(piece_bytes_max);
    const ssize_t got = ::pread(file.get(), answer.piece.data(), piece_bytes_max, off_t(message->offset));
    answer.piece.resize(std::max<ssize_t>(got, 0));
  }
  for (; !answer.piece.empty() && answer.piece.back() == std::byte(); answer.piece.pop_back()) ++answer.zeros;
  answer.way = message->way;
  send(answer.way[answer.way.size() - 2], answer);
}

}  // namespace tidewright::deploy
