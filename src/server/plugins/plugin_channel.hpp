// What a worker and its plug-in process say to each other, over a blocking socket. Both run the
// same program, so the structs travel as they are. Each order has one answer, and so has the
// start of the process. It runs one instance at a time.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace farheap::server {

/// The plug-in process's end.
inline constexpr int kPluginSocket = 3;

/// Two texts follow: an agent's name and its arguments, or a key and its value.
struct PluginOrder {
  /// `kShow` is a feed during which the process has no memory for a copy of the value.
  enum class Kind : std::uint64_t { kStart, kFeed, kShow, kFinish, kDrop };

  Kind kind = Kind::kDrop;
  std::uint64_t first_bytes = 0;
  std::uint64_t second_bytes = 0;
};

/// One text follows: the result, or why the order failed.
struct PluginAnswer {
  std::uint64_t failed = 0;
  std::uint64_t result_bytes = 0;  // As the instance now estimates it.
  std::uint64_t text_bytes = 0;
};

template <class Message>
std::string_view bytes_of_message(const Message& message) {
  return {reinterpret_cast<const char*>(&message), sizeof message};
}

/// Both are false if the peer has gone, or has kept them waiting past the socket's limit.
[[nodiscard]] bool send_all(int socket, std::span<const std::string_view> parts);
[[nodiscard]] bool receive_all(int socket, void* bytes, std::size_t count);

}  // namespace farheap::server
