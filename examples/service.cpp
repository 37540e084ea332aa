// A TCP service on Boost.Asio, which keeps counters in a far heap. Its threads never wait for the
// pool, and sleep when they have nothing to do.
//
//   example-service PORT [THREADS]   serves on loopback until SIGINT or SIGTERM; 0 picks a port
//   example-service                  sends itself a few requests
//
//   add KEY AMOUNT   ->  ok TOTAL    A counter starts at zero.
//   get KEY...       ->  ok TOTAL... with "none" for a counter that does not exist
//   flush            ->  ok          All that was answered before is on two servers.
//
// Any request may get "error" and a reason instead. It has then changed nothing.
//
// To redeploy it, start another. This one then refuses requests, and ends with its connections.
//
// Prints: ok 5; ok 7; ok 7 none; ok; error usage
#include <atomic>
#include <charconv>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <deque>
#include <exception>
#include <iostream>
#include <sstream>
#include <stdexcept>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include <farheap/farheap.hpp>

// Older versions of Asio do not see that Clang has coroutines.
#define BOOST_ASIO_HAS_CO_AWAIT 1
#define BOOST_ASIO_HAS_STD_COROUTINE 1
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

namespace {

namespace asio = boost::asio;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr auto kTimeForRequest = 10s;
constexpr std::size_t kLongestLineBytes = 4096;

// Asio's coroutines await only Asio's own operations. Any other kind can `co_await operation`.
template <class T>
awaitable<T> result_of(farheap::Operation<T> operation) {
  co_await asio::async_initiate<decltype(use_awaitable), void()>(
      [&](auto resume) { operation.when_done(std::move(resume)); }, use_awaitable);
  co_return operation.take();
}

template <class Number>
Number parse(const std::string& word) {
  Number number{};
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), number);
  if (error != std::errc() || end != word.data() + word.size())
    throw std::invalid_argument("not a whole number in range: " + word);
  return number;
}

using Counters = farheap::HashMap<std::uint64_t, std::uint64_t>;

struct Count {
  using Note = std::uint64_t;  // It takes the amount, and brings back the total.

  static void read(std::uint64_t /*key*/, std::uint64_t total, Note& note) { note = total; }
  static void update(std::uint64_t /*key*/, std::uint64_t& total, Note& note) {
    if (note > UINT64_MAX - total) throw std::overflow_error("the counter would overflow");
    note = total += note;
  }
};
using Counting = farheap::LoopPipeline<std::uint64_t, std::uint64_t, Count>;

// One thread, with its connections.
class Worker {
 public:
  Worker(farheap::Heap& heap, Counters counters) : heap_(heap), counters_(std::move(counters)) {
    asio::post(io_, [this] { poll(); });
    thread_ = std::thread([this] {
      io_.run();
      while (loop_.in_progress() != 0) loop_.poll();  // So that each write's outcome is taken.
    });
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() {
    io_.stop();
    thread_.join();
    wake_.release();  // The loop closes it.
  }

  asio::io_context& io() { return io_; }

  // It ends with the connection, or at a line that is too long.
  awaitable<void> serve(tcp::socket socket) {
    socket.set_option(tcp::no_delay(true));
    for (std::string input;;) {
      const std::size_t length = co_await asio::async_read_until(
          socket, asio::dynamic_buffer(input, kLongestLineBytes), '\n', use_awaitable);
      std::string reply;
      try {
        reply = co_await answer(input.substr(0, length));
      } catch (const std::exception& error) {
        reply = std::string("error ") + error.what();
      }
      input.erase(0, length);
      reply += '\n';
      co_await asio::async_write(socket, asio::buffer(reply), use_awaitable);
    }
  }

 private:
  // This is all that joins the two loops.
  void poll() {
    if (loop_.poll()) {
      asio::post(io_, [this] { poll(); });
    } else {
      wake_.async_wait(asio::posix::descriptor_base::wait_read, [this](auto /*error*/) { poll(); });
    }
  }

  awaitable<std::string> answer(std::string line) {
    const farheap::Deadline deadline = kTimeForRequest;
    std::istringstream words(line);
    std::string command;
    words >> command;
    std::vector<std::uint64_t> numbers;
    for (std::string word; words >> word;) numbers.push_back(parse<std::uint64_t>(word));

    if (command == "get" && !numbers.empty()) co_return co_await get(std::move(numbers), deadline);
    if (command == "add" && numbers.size() == 2) {
      const std::uint64_t total = co_await add(numbers[0], numbers[1], deadline);
      co_return "ok " + std::to_string(total);
    }
    if (command != "flush" || !numbers.empty())
      throw std::invalid_argument("usage: add KEY AMOUNT, get KEY... or flush");
    co_await result_of(loop_.flush(heap_, deadline));
    co_return "ok";
  }

  awaitable<std::string> get(std::vector<std::uint64_t> keys, farheap::Deadline deadline) {
    std::vector<Counting::Visit> visits;
    for (const std::uint64_t key : keys) visits.push_back({.key = key});
    const auto done = co_await result_of(counting_.visit(visits, deadline));
    std::string reply = "ok";
    for (const Counting::Visit& visit : done.visits) {
      reply += ' ';
      reply +=
          visit.outcome == farheap::VisitOutcome::kAbsent ? "none" : std::to_string(visit.note);
    }
    co_return reply;
  }

  awaitable<std::uint64_t> add(std::uint64_t key, std::uint64_t amount,
                               farheap::Deadline deadline) {
    const Counting::Visit visit{.key = key, .note = amount, .writes = true};
    while (true) {
      const auto done = co_await result_of(counting_.visit({&visit, 1}, deadline));
      if (done.visits[0].outcome == farheap::VisitOutcome::kVisited) co_return done.visits[0].note;
      // Another request may make the counter first.
      const bool is_new = co_await result_of(loop_.insert(counters_, key, amount, deadline));
      if (is_new) co_return amount;
    }
  }

  farheap::Heap& heap_;
  Counters counters_;
  // It outlasts the loop, whose end destroys the coroutines that are waiting, with their sockets.
  asio::io_context io_{1};
  farheap::Loop loop_;
  Counting counting_{loop_, counters_};
  asio::posix::stream_descriptor wake_{io_, loop_.descriptor()};
  std::thread thread_;
};

class Service {
 public:
  Service(asio::io_context& io, farheap::Heap& heap, std::uint16_t port, unsigned threads)
      : acceptor_(io, {asio::ip::address_v4::loopback(), port}) {
    const auto counters = heap.root<Counters>("counters");
    while (workers_.size() < threads) workers_.emplace_back(heap, counters.share());
    asio::co_spawn(io, accept(), asio::detached);
    asio::co_spawn(io, stop_after_handover(io, heap), asio::detached);
  }

  tcp::endpoint address() const { return acceptor_.local_endpoint(); }

 private:
  // Each client hears which of its requests was the first to be refused.
  awaitable<void> stop_after_handover(asio::io_context& io, const farheap::Heap& heap) {
    for (asio::steady_timer pause(io); acceptor_.is_open() || connections_ != 0;) {
      pause.expires_after(100ms);
      co_await pause.async_wait(use_awaitable);
      if (heap.is_handed_over()) acceptor_.close();
    }
    io.stop();
  }

  awaitable<void> accept() {
    asio::steady_timer pause(acceptor_.get_executor());
    acceptor_.non_blocking(true);
    for (std::size_t turn = 0;; ++turn) {
      co_await acceptor_.async_wait(tcp::acceptor::wait_read, use_awaitable);
      Worker& worker = workers_[turn % workers_.size()];
      boost::system::error_code error;
      if (tcp::socket socket = acceptor_.accept(worker.io(), error); !error) {
        ++connections_;
        asio::co_spawn(worker.io(), worker.serve(std::move(socket)),
                       [this](const std::exception_ptr& /*error*/) { --connections_; });
        continue;
      }
      pause.expires_after(10ms);  // Descriptors may have run out.
      co_await pause.async_wait(use_awaitable);
    }
  }

  tcp::acceptor acceptor_;
  std::atomic<unsigned> connections_{0};
  std::deque<Worker> workers_;
};

void send_requests(const tcp::endpoint& address) {
  tcp::iostream service(address);
  for (const char* request : {"add 1 5", "add 1 2", "get 1 2", "flush", "help"}) {
    service << request << '\n' << std::flush;
    std::string reply;
    std::getline(service, reply);
    std::cout << reply << "; ";
  }
  std::cout << '\n';
}

}  // namespace

int main(int argc, char** argv) try {
  const std::uint16_t port = argc > 1 ? parse<std::uint16_t>(argv[1]) : 0;
  const unsigned threads = argc > 2 ? parse<std::uint8_t>(argv[2]) : 2;
  if (argc > 3 || threads == 0)
    throw std::invalid_argument("usage: example-service PORT [THREADS]");

  auto heap = farheap::Heap::open("service", {.ask_for_handover = true});
  {
    asio::io_context io;
    asio::signal_set signals(io, SIGINT, SIGTERM);
    signals.async_wait([&](auto /*error*/, int /*signal*/) { io.stop(); });
    Service service(io, heap, port, threads);  // NOLINT(misc-const-correctness): it accepts.
    std::cout << "listening on " << service.address() << '\n' << std::flush;
    const std::jthread client([&, address = service.address()] {
      if (argc > 1) return;
      send_requests(address);
      io.stop();
    });
    io.run();
  }
  heap.close();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
