#include "sim/cluster/onlooker.hpp"

#include "base/stored.hpp"
#include "base/wire.hpp"
#include "control/keys.hpp"
#include "control/messages.hpp"

namespace tidewright::sim {

Onlooker::Onlooker(World& world) {
  world.registry.on_commit = [this](const auto& transaction) { read_commit(transaction); };
  world.fabric.tap = [this](std::size_t from, std::size_t to, platform::Channel channel, Bytes& frame) {
    if (from == to && channel == platform::Channel::control) read_own_frame(frame);
    if (channel == platform::Channel::control) read_request(platform::Overlay::contents_of(frame));
    return true;
  };
}

bool Onlooker::any_job_open() const {
  return std::ranges::any_of(jobs_, [](const auto& job) { return !control::has_ended(job.second.state); });
}

void Onlooker::read_commit(const RegistryService::Transaction& transaction) {
  for (const auto& [key, value] : transaction.put) {
    if (key == control::keys::lead) {
      lead_ = wire::decode<control::Lead>(value).value().address;
      on_lead();
    } else if (key == control::keys::disks) {
      if (!wire::decode<control::DiskRecord>(value).value().is_settled) on_unsettled();
    } else if (key.starts_with(control::keys::jobs)) {
      const control::JobRecord record = stored::decode<control::JobRecord>(value).value();
      const bool unchanged = std::exchange(records_[key], value) == value;
      if (record.uploading || unchanged) continue;
      on_record(record);
      jobs_[record.status.id] = record.status;
    }
  }
}

void Onlooker::read_request(ByteView frame) {
  if (!control::glimpse_request(frame)) return;
  const std::optional<control::Message> message = control::decode(frame);
  const auto* request = message ? std::get_if<control::Request>(&*message) : nullptr;
  const auto* submission = request ? std::get_if<control::ask::Submit>(&request->question) : nullptr;
  if (submission && submission->is_withdrawn) on_withdrawal(submission->job);
}

void Onlooker::read_own_frame(ByteView frame) {
  const std::optional<control::Message> message = control::decode(frame);
  const auto* pulse = message ? std::get_if<control::Pulse>(&*message) : nullptr;
  if (!pulse) return;
  const std::uint64_t before = view().version;
  bulletin_.apply(pulse->news);
  if (view().version != before) on_view();
  for (const control::Traced& traced : pulse->beat.traced) {
    on_pulse(traced.status.id, traced.pulse);
    on_progress(traced.status);
  }
}

}  // namespace tidewright::sim
