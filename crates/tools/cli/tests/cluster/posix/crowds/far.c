/* Preloaded, it sends each connection to another port of the same host, if a variable "FAR_HOST_PORT" names one. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *to, socklen_t length) {
    struct sockaddr_in copy;
    char host[INET_ADDRSTRLEN], variable[64], *port;
    if (to->sa_family == AF_INET) {
        memcpy(&copy, to, sizeof copy);
        inet_ntop(AF_INET, &copy.sin_addr, host, sizeof host);
        snprintf(variable, sizeof variable, "FAR_%s_%d", host, ntohs(copy.sin_port));
        if ((port = getenv(variable))) copy.sin_port = htons(atoi(port));
        to = (struct sockaddr *)&copy;
    }
    return syscall(SYS_connect, socket, to, length);
}
