#include "coordinator/state/settings.hpp"

namespace farheap::coordinator {

std::optional<Settings> Settings::of(const protocol::Roll& roll) {
  return protocol::decode<Settings>(roll.attached(protocol::Roll::kSettings));
}

void Settings::attach_to(protocol::Roll& roll) const {
  roll.attach(protocol::Roll::kSettings, protocol::encode(*this));
}

}  // namespace farheap::coordinator
