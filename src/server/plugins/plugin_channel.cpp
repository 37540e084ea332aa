#include "server/plugins/plugin_channel.hpp"

#include <absl/container/inlined_vector.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>

namespace farheap::server {

bool send_all(int socket, std::span<const std::string_view> parts) {
  constexpr std::size_t kMostAtOnce = 16;
  for (std::size_t offset = 0; !parts.empty();) {
    absl::InlinedVector<iovec, kMostAtOnce> some;
    for (std::size_t i = 0; i < parts.size() && i < kMostAtOnce; ++i) {
      const std::string_view part = parts[i].substr(i == 0 ? offset : 0);
      some.push_back({const_cast<char*>(part.data()), part.size()});  // NOLINT(*-const-cast)
    }
    const msghdr message{.msg_iov = some.data(), .msg_iovlen = some.size()};
    const ssize_t sent = TEMP_FAILURE_RETRY(::sendmsg(socket, &message, MSG_NOSIGNAL));
    if (sent < 0) return false;
    for (offset += sent; !parts.empty() && offset >= parts[0].size(); parts = parts.subspan(1)) {
      offset -= parts[0].size();
    }
  }
  return true;
}

bool receive_all(int socket, void* bytes, std::size_t count) {
  for (std::size_t done = 0; done < count;) {
    const ssize_t received =
        TEMP_FAILURE_RETRY(::recv(socket, static_cast<char*>(bytes) + done, count - done, 0));
    if (received <= 0) return false;
    done += received;
  }
  return true;
}

}  // namespace farheap::server
