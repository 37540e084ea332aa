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
  ++requests_sent_;
}

void MemcachedConnection::poll(Found found) {
  if (requests_answered_ == requests_sent_ || !read_more()) return;
  while (take_answer_part(found)) {
  }
}

void MemcachedConnection::receive(Found found) {
  while (requests_answered_ < requests_sent_) poll(found);
}

std::uint64_t MemcachedConnection::count_items() {
  request_ = "stats\r\n";
  write_request();
  receive([](std::uint64_t /*key*/, std::string_view /*value*/) {});
  return items_;
}

// One line, with its value if it has one. Returns false if that has not all arrived.
bool MemcachedConnection::take_answer_part(Found found) {
  constexpr std::string_view kValue = "VALUE ";
  constexpr std::string_view kItems = "STAT curr_items ";
  const std::string_view input(input_.data() + read_at_, filled_ - read_at_);
  const std::size_t length = input.find(kLineEnd);
  if (length == std::string_view::npos) return false;
  const std::string_view line = input.substr(0, length);
  std::size_t used = length + kLineEnd.size();
  if (line.starts_with(kValue)) {
    const std::size_t bytes = parse_number(line.substr(line.rfind(' ') + 1), 10);
    if (input.size() < used + bytes + kLineEnd.size()) return false;
    found(parse_number(line.substr(kValue.size()), 16), input.substr(used, bytes));
    used += bytes + kLineEnd.size();
  } else if (line == "END" || line == "MN") {
    ++requests_answered_;
  } else if (line.starts_with(kItems)) {
    items_ = parse_number(line.substr(kItems.size()), 10);
  } else if (!line.starts_with("STAT ")) {
    throw Error(fmt::format("memcached said: {}", line));
  }
  read_at_ += used;
  return true;
}

bool MemcachedConnection::read_more() {
  std::memmove(input_.data(), input_.data() + read_at_, filled_ - read_at_);
  filled_ -= std::exchange(read_at_, 0);
  if (filled_ == input_.size()) input_.resize(2 * filled_);
  const ssize_t got =
      ::recv(socket_.get(), input_.data() + filled_, input_.size() - filled_, MSG_DONTWAIT);
  if (got == 0) throw Error("memcached closed the connection");
  if (got < 0) {
    if (errno != EAGAIN) throw_errno("cannot read from memcached");
    if (++empty_reads_ % 256 == 0) std::this_thread::yield();  // The server may need this core.
    return false;
  }
  filled_ += got;
  bytes_moved_ += got;
  return true;
}

}  // namespace farheap::bench
