use strict;
use warnings;
use IPC::Msg;
use IPC::Semaphore;
use IPC::SharedMem;
use IPC::SysV qw(IPC_CREAT SEM_UNDO);

my ($key, $role, $rounds) = @ARGV;
my $set = IPC::Semaphore->new($key, 1, IPC_CREAT | 0600) or die $!;
my $memory = IPC::SharedMem->new($key, 8, IPC_CREAT | 0600) or die $!;
my $queue = IPC::Msg->new($key, IPC_CREAT | 0600) or die $!;
sub take { $set->op(0, 0, 0, 0, 1, SEM_UNDO) or die $! }

# Perl attaches and detaches the segment for every read and write.
if ($role eq 'add') {
    for my $round (1 .. $rounds) {
        take();
        $memory->write(pack('q', unpack('q', $memory->read(0, 8)) + $round), 0, 8) or die $!;
        $set->op(0, -1, SEM_UNDO) or die $!;
    }
    take();    # left to SEM_UNDO
    $queue->snd(7, $$) or die $!;
} else {
    my %pids;
    while (keys %pids < 3) {
        $queue->rcv(my $pid, 64, 7) or die $!;
        $pids{$pid} = 1;
    }
    take();
    print unpack('q', $memory->read(0, 8)), "\n";
    $_->remove or die $! for $memory, $set, $queue;
}
