#include "runtime/api/page_server.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <exception>
#include <string_view>
#include <utility>

#include "base/fork.hpp"
#include "base/system_error.hpp"
#include "base/uncancellable.hpp"
#include "farheap/errors.hpp"
#include "transport/socket.hpp"

namespace farheap::runtime {
namespace {

// One more pushes out the oldest, so that silent clients cannot keep anyone waiting.
constexpr std::size_t kMostClients = 8;
constexpr std::size_t kLongestRequestBytes = 16384;
constexpr Duration kTimePerClient = std::chrono::seconds(60);
constexpr int kLookAgainMs = 100;

struct PageThreads {
  std::atomic<int> begun{0};
  std::atomic<int> ended{0};
};

FileDescriptor make_event() {
  FileDescriptor event = FileDescriptor::close_on_fork([] { return eventfd(0, EFD_CLOEXEC); });
  if (!event) throw_errno<InvalidArgument>("cannot make a descriptor to serve a page");
  return event;
}

std::string make_reply(std::string_view status, std::string_view type, std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, type, body.size(), body);
}

}  // namespace

Background::Census PageServer::census() {
  const auto& threads = per_process<PageThreads>();
  return {.begun = threads.begun, .ended = threads.ended};
}

PageServer::PageServer(const transport::Endpoint& endpoint, IfInUse if_in_use, Page page)
    : page_(std::move(page)),
      endpoint_(endpoint),
      listener_(transport::listen_at(endpoint, {.may_be_in_use = if_in_use == IfInUse::kWait})),
      stop_(make_event()),
      is_accept_failing_(!listener_) {
  // The thread inherits this mask, so it never takes a signal that the program is waiting for.
  sigset_t all;
  sigset_t previous;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &previous);
  const absl::Cleanup restore = [&] { pthread_sigmask(SIG_SETMASK, &previous, nullptr); };
  thread_ = std::thread([this, &threads = per_process<PageThreads>()] {
    ++threads.begun;
    run();
    ++threads.ended;
  });
}

PageServer::~PageServer() {
  const Uncancellable uncancellable;
  eventfd_write(stop_.get(), 1);
  thread_.join();
  // A child that was just forked may not have closed its copy yet.
  if (listener_) shutdown(listener_.get(), SHUT_RDWR);
}

void PageServer::run() {
  pthread_setname_np(pthread_self(), "farheap-metrics");
  while (await_work()) {
    accept_client();
    clients_.remove_if([this](Client& client) { return !advance(client); });
  }
}

bool PageServer::await_work() {
  const Uncancellable uncancellable;
  std::array<pollfd, 2 + kMostClients> watched{};
  nfds_t count = 0;
  watched.at(count++) = {stop_.get(), POLLIN, 0};
  // Out of descriptors, the listener stays readable, and watching it would spin.
  if (!is_accept_failing_) watched.at(count++) = {listener_.get(), POLLIN, 0};
  for (const Client& client : clients_) {
    pollfd& each = watched.at(count++) = {client.socket.get(), POLLIN, 0};
    if (!client.reply.empty()) each.events = POLLOUT;
  }
  ::poll(watched.data(), count, is_accept_failing_ || !clients_.empty() ? kLookAgainMs : -1);
  return watched.front().revents == 0;
}

void PageServer::accept_client() try {
  const Uncancellable uncancellable;
  if (!listener_) listener_ = transport::listen_at(endpoint_, {.may_be_in_use = true});
  if (!listener_) return;
  FileDescriptor socket = FileDescriptor::close_on_fork([this] {
    const int fd = accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    is_accept_failing_ = fd < 0 && errno != EAGAIN && errno != ECONNABORTED;
    return fd;
  });
  if (!socket) return;
  if (clients_.size() == kMostClients) {
    const auto silent =
        std::ranges::find_if(clients_, [](const Client& client) { return client.reply.empty(); });
    clients_.erase(silent != clients_.end() ? silent : clients_.begin());
  }
  clients_.push_back({std::move(socket), Clock::now() + kTimePerClient});
} catch (const std::exception&) {
  is_accept_failing_ = true;
}

bool PageServer::advance(Client& client) const try {
  const Uncancellable uncancellable;
  if (Clock::now() >= client.deadline) return false;
  while (client.reply.empty()) {
    std::array<char, 1024> bytes{};
    const ssize_t got = recv(client.socket.get(), bytes.data(), bytes.size(), 0);
    if (got <= 0) return got < 0 && errno == EAGAIN;
    client.request.append(bytes.data(), static_cast<std::size_t>(got));
    if (client.request.size() > kLongestRequestBytes) return false;
    if (client.request.find("\n\r\n") != std::string::npos ||
        client.request.find("\n\n") != std::string::npos)
      client.reply = reply_to(client.request);
  }
  const std::string_view rest = std::string_view(client.reply).substr(client.sent_bytes);
  const ssize_t sent = ::send(client.socket.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
  if (sent < 0) return errno == EAGAIN;
  client.sent_bytes += static_cast<std::size_t>(sent);
  return client.sent_bytes < client.reply.size();
} catch (const std::exception&) {
  return false;
}

std::string PageServer::reply_to(const std::string& request) const {
  const std::string wanted = "GET " + page_.path;
  if (request.starts_with(wanted + ' ') || request.starts_with(wanted + '?'))
    return make_reply("200 OK", page_.content_type, page_.make());
  return make_reply("404 Not Found", "text/plain", "This port serves only " + wanted + ".\n");
}

}  // namespace farheap::runtime
