#include "sim/scale/weigher.hpp"

#include "exchange/frame.hpp"
#include "platform/overlay.hpp"
#include "store/chunk.hpp"
#include "traversal/messages.hpp"

namespace tidewright::sim {
namespace {

std::size_t beyond(std::size_t size, std::size_t head) { return size - std::min(size, head); }

std::size_t unpacked_bytes(const ledger::BundleHead& head, std::size_t bytes) {
  return head.unpacked_bytes > 0 ? head.unpacked_bytes : bytes;
}

}  // namespace

std::size_t Weigher::weigh(platform::Channel channel, ByteView frame) {
  const ByteView contents = platform::Overlay::contents_of(frame);
  switch (channel) {
    case platform::Channel::wind: return wind_bytes(contents);
    case platform::Channel::exchange: return letters_bytes(contents);
    case platform::Channel::store:
      return frame.size() + beyond(contents.size(), sizeof(store::ChunkHeader) + 64) *
                                (job_.particle_weight() * packed_share_ - 1);
    default: return frame.size();
  }
}

double Weigher::letters_bytes(ByteView frame) const {
  double bytes = sizeof(exchange::FrameHeader);
  exchange::for_each_letter(frame, [&](const exchange::Envelope& envelope, ByteView letter) {
    bytes += sizeof envelope;
    if (envelope.topic == exchange::Topic::results)
      bytes += results_bytes(letter);
    else
      bytes += letter.size() +
               beyond(letter.size(), sizeof(traversal::ParticlesHead)) * (job_.particle_weight() - 1);
  });
  return bytes;
}

double Weigher::results_bytes(ByteView letter) const {
  const ledger::BundleHead head = load<traversal::ResultsHead>(letter.data()).bundle;
  ByteView rest = letter.subspan(sizeof(traversal::ResultsHead));
  const bool has_several = head.kind == ledger::ResultKind::several;
  std::size_t items = has_several ? 0 : unpacked_bytes(head, rest.size());
  while (has_several && !rest.empty()) {
    const auto enclosure = load<ledger::Enclosure>(rest.data());
    items += unpacked_bytes(enclosure.head, enclosure.bytes);
    rest = rest.subspan(sizeof enclosure + enclosure.bytes);
  }
  return sizeof(traversal::ResultsHead) + items * job_.particle_weight() * packed_share_;
}

double Weigher::wind_bytes(ByteView frame) {
  if (frame.empty()) return 0;
  supply::Message message;
  wire::Reader reader(frame);
  reader(message);
  double bytes = frame.size() - reader.left();
  if (const auto* ask = std::get_if<supply::Ask>(&message)) {
    for (std::size_t nth = 0; nth < ask->wants.size(); ++nth)
      asked_bytes_[ask->first + nth] = full_bytes(ask->wants[nth].box);
  } else if (const auto* delivery = std::get_if<supply::Delivery>(&message)) {
    for (const auto& [ticket, size] : delivery->bytes) {
      const auto asked = asked_bytes_.extract(ticket);
      bytes += asked ? asked.mapped() : size * job_.field_byte_weight;
    }
  }
  return bytes;
}

// A point in the halo of some brick is as far from that brick's face in the full job.
double Weigher::full_bytes(const field::Box& part) const {
  const job::Job &small = job_.small.job, &full = job_.full;
  double bytes = sizeof(float);
  for (int axis = 0; axis < 3; ++axis) {
    const std::int32_t side = small.plan.bricks.cells[axis], full_side = full.plan.bricks.cells[axis];
    const auto full_place = [&](std::int32_t point) {
      const std::int32_t face = (point + std::min(small.plan.bricks.halo[axis], side - 1)) / side;
      return face * full_side + point - face * side;
    };
    bytes *= full_place(part.first[axis] + part.size[axis]) - full_place(part.first[axis]);
  }
  return bytes;
}

}  // namespace tidewright::sim
