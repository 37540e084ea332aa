#include "job/memcached/connection.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <charconv>
#include <cstring>
#include <iterator>
#include <thread>

#include "base/clock.hpp"
#include "base/system_error.hpp"

namespace farheap::bench {
namespace {

constexpr std::string_view kLineEnd = "\r\n";

std::uint64_t parse_number(std::string_view text, int base) {
  std::uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, base);
  return number;
}

}  // namespace

MemcachedConnection::MemcachedConnection(const transport::Endpoint& server) {
  const Instant deadline = Clock::now() + std::chrono::seconds(30);
  while (true) {
    socket_.reset(::socket(server.family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (::connect(socket_.get(), server.address(), server.address_length()) == 0) break;
    if (Clock::now() > deadline) throw_errno("cannot reach memcached at " + server.to_string());
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  const int on = 1;
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

void MemcachedConnection::add_get(std::uint64_t key) {
  if (request_.empty()) request_ = "get";
  fmt::format_to(std::back_inserter(request_), FMT_COMPILE(" {:x}"), key);
}

void MemcachedConnection::add_set(std::uint64_t key, std::string_view value) {
  fmt::format_to(std::back_inserter(request_), FMT_COMPILE("set {:x} 0 0 {} noreply\r\n"), key,
                 value.size());
  request_.append(value).append(kLineEnd);
}

bool MemcachedConnection::send() {
  if (request_.empty()) return false;
  // The answer to a no-op acknowledges every set before it.
  request_.append(request_.starts_with("get") ? kLineEnd : "mn\r\n");
  write_request();
  awaited_ = true;
  return true;
}

void MemcachedConnection::write_request() {
  for (std::string_view rest = request_; !rest.empty();) {
    const ssize_t sent = ::send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
    if (sent < 0) throw_errno("cannot write to memcached");
    rest.remove_prefix(sent);
  }
  bytes_moved_ += request_.size();
  request_.clear();
}

void MemcachedConnection::receive(FunctionRef<void(std::uint64_t, std::string_view)> found) {
  constexpr std::string_view kValue = "VALUE ";
  if (!std::exchange(awaited_, false)) return;
  for (std::string_view line = read_line(); line != "END" && line != "MN"; line = read_line()) {
    if (!line.starts_with(kValue)) throw Error(fmt::format("memcached said: {}", line));
    const std::uint64_t key = parse_number(line.substr(kValue.size()), 16);
    const std::size_t bytes = parse_number(line.substr(line.rfind(' ') + 1), 10);
    found(key, read_bytes(bytes + kLineEnd.size()).substr(0, bytes));
  }
}

std::uint64_t MemcachedConnection::count_items() {
  constexpr std::string_view kItems = "STAT curr_items ";
  request_ = "stats\r\n";
  write_request();
  std::uint64_t items = 0;
  for (std::string_view line = read_line(); line != "END"; line = read_line()) {
    if (line.starts_with(kItems)) items = parse_number(line.substr(kItems.size()), 10);
  }
  return items;
}

std::string_view MemcachedConnection::read_line() {
  while (true) {
    const std::size_t length =
        std::string_view(input_.data() + read_at_, filled_ - read_at_).find(kLineEnd);
    if (length != std::string_view::npos) {
      return read_bytes(length + kLineEnd.size()).substr(0, length);
    }
    read_more();
  }
}

std::string_view MemcachedConnection::read_bytes(std::size_t bytes) {
  while (filled_ - read_at_ < bytes) read_more();
  read_at_ += bytes;
  return {input_.data() + (read_at_ - bytes), bytes};
}

void MemcachedConnection::read_more() {
  std::memmove(input_.data(), input_.data() + read_at_, filled_ - read_at_);
  filled_ -= std::exchange(read_at_, 0);
  if (filled_ == input_.size()) input_.resize(2 * filled_);
  for (unsigned polls = 1;; ++polls) {
    const ssize_t got =
        ::recv(socket_.get(), input_.data() + filled_, input_.size() - filled_, MSG_DONTWAIT);
    if (got > 0) {
      filled_ += got;
      bytes_moved_ += got;
      return;
    }
    if (got == 0) throw Error("memcached closed the connection");
    if (errno != EAGAIN) throw_errno("cannot read from memcached");
    if (polls % 256 == 0) std::this_thread::yield();  // The server may need this core.
  }
}

}  // namespace farheap::bench
