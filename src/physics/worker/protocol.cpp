#include "physics/worker/protocol.hpp"

#include <sys/socket.h>

#include <cerrno>

namespace tidewright::physics::worker {
namespace {

// A notice, with room for one file.
struct Packet {
  explicit Packet(bool with_file) {
    if (!with_file) return;
    header.msg_control = control.data();
    header.msg_controllen = control.size();
  }

  Notice notice;
  iovec part{&notice, sizeof notice};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &part, .msg_iovlen = 1};
};

}  // namespace

bool send_notice(int socket, const Notice& notice, int file) {
  constexpr int flags = MSG_NOSIGNAL | MSG_DONTWAIT;
  if (file < 0) return send(socket, &notice, sizeof notice, flags) > 0;
  Packet packet(true);
  packet.notice = notice;
  cmsghdr* const control = CMSG_FIRSTHDR(&packet.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &file, sizeof file);
  return sendmsg(socket, &packet.header, flags) > 0;
}

std::optional<Notice> receive_notice(int socket, int* file) {
  Packet packet(file != nullptr);
  if (TEMP_FAILURE_RETRY(recvmsg(socket, &packet.header, 0)) != sizeof(Notice)) return std::nullopt;
  if (cmsghdr* const control = CMSG_FIRSTHDR(&packet.header); file && control)
    std::memcpy(file, CMSG_DATA(control), sizeof *file);
  return packet.notice;
}

}  // namespace tidewright::physics::worker
