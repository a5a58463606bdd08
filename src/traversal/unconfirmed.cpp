#include "traversal/unconfirmed.hpp"

#include "job/particle.hpp"

namespace tidewright::traversal {

constexpr std::size_t kept_bytes_max = 8 * MiB;

void Unconfirmed::add(NodeId to, QueueKey key, ByteView particles, platform::Instant sent_at) {
  if (bytes_ + particles.size() > kept_bytes_max || !exchange_.routes().is_direct(to)) return;
  bytes_ += sizeof(Letter) + particles.size();
  letters_.push_back({to, key, Bytes(particles.begin(), particles.end()), sent_at});
}

void Unconfirmed::forget_confirmed() {
  std::map<NodeId, platform::Instant> delivered;
  std::erase_if(letters_, [&](const Letter& letter) {
    const auto [until, is_new] = delivered.try_emplace(letter.to);
    if (is_new) until->second = exchange_.delivered_until(letter.to);
    const bool is_done = letter.sent_at < until->second || !view_->alive(letter.to);
    if (is_done) bytes_ -= sizeof(Letter) + letter.particles.size();
    return is_done;
  });
}

// One may have got there and been passed on, so each goes no further than its leg unless its home says so.
void Unconfirmed::set_view(std::shared_ptr<const membership::View> view, NodeId self, Queues& into) {
  const auto before = std::exchange(view_, std::move(view));
  const auto was_given_up = [&](NodeId node) {
    return view_->members[node].absences > before->members[node].absences;
  };
  if (letters_.empty()) return;
  if (was_given_up(self)) {
    letters_.clear();
    bytes_ = 0;
  }
  for (Letter& letter : letters_) {
    if (!was_given_up(letter.to) || letter.sent_at < exchange_.delivered_until(letter.to)) continue;
    for (std::size_t at = 0; at < letter.particles.size(); at += particle_bytes_)
      letter.particles[at + offsetof(job::ParticleHeader, flags)] |= std::byte{job::ParticleHeader::returns};
    bytes_ -= letter.particles.size();
    if (!letter.particles.empty()) into.adopt(letter.key, std::exchange(letter.particles, {}));
  }
  forget_confirmed();
}

}  // namespace tidewright::traversal
