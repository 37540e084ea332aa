#include "transport/channel.hpp"

#include <string>

#include "transport/connection.hpp"

namespace farheap::transport {

ChannelKeys ChannelKeys::derive(const Connection& connection, ChannelId id) {
  ChannelKeys keys{.id = id};
  connection.export_secret("request " + std::to_string(id), keys.request_key);
  connection.export_secret("reply " + std::to_string(id), keys.reply_key);
  return keys;
}

}  // namespace farheap::transport
