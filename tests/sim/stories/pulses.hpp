// For stories that follow what the coordinator tells the nodes.
#pragma once

#include "control/messages.hpp"
#include "sim/stories/story.hpp"

namespace tidewright::sim {

inline void watch_pulses(const Stage& stage, std::function<void(const control::Pulse&)> see) {
  drop_frames(
      stage, [see = std::move(see)](std::size_t, std::size_t, platform::Channel channel, ByteView frame) {
        const auto message = channel == platform::Channel::control ? control::decode(frame) : std::nullopt;
        const auto* pulse = message ? std::get_if<control::Pulse>(&*message) : nullptr;
        if (pulse != nullptr && !pulse->relayed) see(*pulse);
        return false;
      });
}

}  // namespace tidewright::sim
