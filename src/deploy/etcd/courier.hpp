// Carries the files of a member of etcd to the node of another. etcd itself copies only from a leader, and a
// member that is linked to just one of four others cannot become that.
#pragma once

#include "deploy/etcd/member.hpp"
#include "platform/network.hpp"
#include "platform/real/event_loop.hpp"

namespace tidewright::deploy {

class Courier final : platform::Network::Receiver {
 public:
  using Way =
      std::vector<std::uint8_t>;  // our own member, those whose nodes pass the files on, and the source

  struct File {
    bool of_log = false;  // or else of the database
    std::string name;
    std::uint64_t bytes = 0;
    std::int64_t changed = 0;

    bool operator==(const File&) const = default;
    void serialize(auto& archive) { archive(of_log, name, bytes, changed); }
  };

  Courier(platform::EventLoop& loop, platform::Network& network, const platform::ClusterFile& cluster,
          std::size_t own, std::filesystem::path own_data);

  // Both run the loop.
  Result<std::vector<File>> list(const Way& way);
  // Writes them durably into a new folder of etcd's data. It fails if any has changed since it was listed.
  Result<> fetch(const Way& way, const std::vector<File>& files, const std::filesystem::path& data);

 private:
  struct Message {
    std::uint64_t number = 0;
    bool is_answer = false;
    std::vector<File> files;  // a question names one, or none to have them listed
    std::uint64_t offset = 0;
    Bytes piece;
    std::uint64_t zeros = 0;  // that follow it, as most of a log's last file does
    Way way;

    void serialize(auto& archive) { archive(number, is_answer, files, offset, piece, zeros, way); }
  };

  Result<Message> ask(const Way& way, Message question);
  Result<> fetch_one(const Way& way, const File& file, const std::filesystem::path& path);
  bool send(std::size_t to, const Message& message);
  void on_frame(platform::Peer from, ByteView frame) override;
  void on_broken(platform::Peer) override {}

  platform::EventLoop& loop_;
  platform::Network& network_;
  std::vector<platform::ClusterFile::EtcdMember> members_;
  std::size_t own_;
  std::filesystem::path own_data_;
  std::uint64_t number_;
  std::optional<Message> answer_;
};

}  // namespace tidewright::deploy
