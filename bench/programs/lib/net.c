#include "net.h"

#include <errno.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include "job.h"
#include "team.h"

enum { CONNECT_TRIES = 6000, CONNECT_PAUSE_US = 10000 };

static struct in_addr* hosts;
static int first_port, listener, node_file;
static int *outgoing, *incoming; /* A socket for each rank, or 0. */

/* On this node's address. Port 0 takes any. */
static int open_socket(int port) {
  const int socket_fd = job_must(socket(AF_INET, SOCK_STREAM, 0), "socket"), on = 1;
  setsockopt(socket_fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  setsockopt(socket_fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(socket_fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
  const struct sockaddr_in address = {AF_INET, htons(port), hosts[job.node]};
  job_must(bind(socket_fd, (const struct sockaddr*)&address, sizeof address), "bind");
  return socket_fd;
}

static void write_all(int socket_fd, const char* data, size_t bytes) {
  for (size_t done = 0; done < bytes;) {
    done += job_must(send(socket_fd, data + done, bytes - done, MSG_NOSIGNAL), "send");
  }
}

static void read_all(int socket_fd, char* data, size_t bytes) {
  for (size_t done = 0, got; done < bytes; done += got) {
    got = job_must(recv(socket_fd, data + done, bytes - done, MSG_WAITALL), "recv");
    if (got == 0) job_fail("another rank has gone");
  }
}

void net_send(int rank, const void* data, size_t bytes) {
  for (int tries = 0; !outgoing[rank]; tries++) {
    const struct sockaddr_in address = {AF_INET, htons(first_port + rank), hosts[job_node_of(rank)]};
    const int socket_fd = open_socket(0);
    if (connect(socket_fd, (const struct sockaddr*)&address, sizeof address) == 0) {
      write_all(outgoing[rank] = socket_fd, (const char*)&job.rank, sizeof job.rank);
    } else {
      if (errno != ECONNREFUSED || tries == CONNECT_TRIES) job_must(-1, "connect");
      close(socket_fd);
      usleep(CONNECT_PAUSE_US);
    }
  }
  write_all(outgoing[rank], data, bytes);
}

void net_receive(int rank, void* data, size_t bytes) {
  while (!incoming[rank]) {
    const int socket_fd = job_must(accept(listener, NULL, NULL), "accept");
    int sender;
    read_all(socket_fd, (char*)&sender, sizeof sender);
    if (sender < 0 || sender >= job.ranks) job_fail("a connection is not from a rank");
    incoming[sender] = socket_fd;
  }
  read_all(incoming[rank], data, bytes);
}

int net_next_sender(const char* wanted) {
  static int last;
  struct pollfd sockets[job.ranks];
  for (int rank = 0; rank < job.ranks; rank++) {
    sockets[rank] = (struct pollfd){wanted[rank] ? incoming[rank] : -1, POLLIN};
  }
  job_must(poll(sockets, job.ranks, -1), "poll");
  do {
    last = (last + 1) % job.ranks;
  } while (!sockets[last].revents);
  return last;
}

void* net_node_memory(size_t bytes) {
  job_must(ftruncate(node_file, bytes), "ftruncate");
  return (void*)job_must((long)mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, node_file, 0), "mmap");
}

void team_prepare(struct team_address address) {
  first_port = address.port;
  hosts = job_allocate(job.nodes * sizeof *hosts);
  char* names = strdup(address.hosts);
  int count = 0;
  for (char *rest = names, *name; count < job.nodes && (name = strsep(&rest, ",")); count++) {
    struct addrinfo* found;
    const int error = getaddrinfo(name, NULL, &(struct addrinfo){.ai_family = AF_INET}, &found);
    if (error) job_fail("%s: %s", name, gai_strerror(error));
    hosts[count] = ((struct sockaddr_in*)found->ai_addr)->sin_addr;
    freeaddrinfo(found);
  }
  free(names);
  if (count != 1 && count != job.nodes) job_fail("--hosts takes one host, or one for each node");
  for (int node = count; node < job.nodes; node++) hosts[node] = hosts[0];

  node_file = job_must(memfd_create("node", 0), "memfd_create");
  struct rlimit files;
  job_must(getrlimit(RLIMIT_NOFILE, &files), "getrlimit");
  files.rlim_cur = files.rlim_max;
  job_must(setrlimit(RLIMIT_NOFILE, &files), "setrlimit");
}

void team_join(void) {
  outgoing = job_allocate(job.ranks * sizeof *outgoing);
  incoming = job_allocate(job.ranks * sizeof *incoming);
  listener = open_socket(first_port + job.rank);
  job_must(listen(listener, SOMAXCONN), "listen");
}

uint64_t team_gather(uint64_t value) {
  if (job.rank != 0) net_send(0, &value, sizeof value);
  for (int rank = 1; job.rank == 0 && rank < job.ranks; rank++) {
    uint64_t theirs;
    net_receive(rank, &theirs, sizeof theirs);
    value += theirs;
  }
  return value;
}

void team_release(void) {
  char go = 0;
  if (job.rank != 0) net_receive(0, &go, 1);
  for (int rank = 1; job.rank == 0 && rank < job.ranks; rank++) net_send(rank, &go, 1);
}

void team_remove(void) {}
